"""Jobs, clusters and hand-written strategies for the benchmarks of the planner."""

from itertools import pairwise
from pathlib import Path
from random import Random

from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.job import Job
from soapstone.spec.plan import Split, Stage, Strategy

EXAMPLES = Path(__file__).resolve().parent.parent / "examples"
MODELS = Path(__file__).resolve().parent / "models"
LAYER_OPERATOR_COUNT = 15


def read_job(model: str, batch_size: int, sequence_length: int, *overrides: str) -> Job:
    """Return the 30B example's job with one of MODELS."""
    settings = [
        f"model.config={MODELS / model}.json",
        f"model.overrides.max_position_embeddings={sequence_length}",
        f"training.global_batch_size={batch_size}",
        f"data.{sequence_length=}",
    ]
    return resolve_job(EXAMPLES / "llama_30b/job.toml", [*settings, *overrides], reads_data=False)


def build_servers(node_count: int, uplink_gbit_s: float = 250.0, **fields: float) -> Cluster:
    """Return the first servers of the largest example cluster, with other `fields`."""
    cluster = read_cluster(EXAMPLES / "cluster_1000.toml")
    nodes = tuple(replace(node, **fields) for node in cluster.nodes[:node_count])
    return replace(cluster, nodes=nodes, rack_uplink_gbit_s=uplink_gbit_s)


def build_small_machines(node_count: int, cores: int, nodes_per_host: int = 1) -> Cluster:
    """Return virtual machines of uneven speed, whose network is slow and takes CPU time."""
    nodes = (
        Node(
            name=f"node{index}",
            host=f"host{index // nodes_per_host}",
            cores=cores,
            memory_bytes=cores * 3500 * 10**6,
            gflops_per_core=135 * Random(index // nodes_per_host).lognormvariate(0, 0.08),
            network_gbit_s=1.7 if nodes_per_host == 1 else 2.3,
            disk_write_mb_s=250.0,
            disk_bytes=10**11,
            network_cpu_seconds_per_gb=6.0,
            speed_deviation=0.07,
        )
        for index in range(node_count)
    )
    return Cluster(tuple(nodes), round_trip_ms=1.5)


def build_hand_strategy(
    job: Job, cluster: Cluster, width: int, group_count: int, stage_count: int
) -> Strategy:
    """Return whole layers in looped stages, with attention cut by heads and all else by tokens."""
    ranks = tuple(range(width))
    splits = [
        Split(1, (width,), ranks) if operator.name.endswith(".core") else Split(width, (), ranks)
        for operator in build_graph(job).operators
    ]
    layer_count = len(splits) // LAYER_OPERATOR_COUNT
    starts = (layer_count * index // stage_count for index in range(1, stage_count))
    cuts = [0, *(1 + LAYER_OPERATOR_COUNT * layer for layer in starts), len(splits)]
    size = len(cluster.nodes) // width // group_count
    replicas = [
        tuple(index * width + rank for rank in ranks) for index in range(size * group_count)
    ]
    stages = tuple(
        Stage(
            tuple(splits[start:stop]),
            tuple(replicas[index % group_count * size :][:size]),
            defer_weight_gradients=group_count > 1,
        )
        for index, (start, stop) in enumerate(pairwise(cuts))
    )
    names = list(dict.fromkeys(node.rack for node in cluster.nodes))
    racks = tuple(names.index(node.rack) for node in cluster.nodes)
    return Strategy(stages, job.data.sequence_length, "rack", racks)
