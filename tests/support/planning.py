"""Jobs without token files, and clusters, for tests of the planner."""

from msgspec.structs import replace

from soapstone.models.config import get_default_blocks
from soapstone.planner.planning import build_plan, plan_job
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.job import Checkpoint, Dataset, Job, Model

GIB = 1 << 30
FULL_STATE = Checkpoint(snapshot_every=1)


def describe_job(
    hidden_size=512,
    layer_count=6,
    *,
    vocabulary_size=4096,
    sequence_length=256,
    batch_size=24,
    mean_sample_tokens=None,
    is_tied=False,
    **overrides,
) -> Job:
    """Return a Llama job that can be planned. With `mean_sample_tokens`, lengths vary."""
    config = {
        "model_type": "llama",
        "vocab_size": vocabulary_size,
        "hidden_size": hidden_size,
        "intermediate_size": hidden_size * 11 // 4,
        "num_hidden_layers": layer_count,
        "num_attention_heads": hidden_size // 64,
        "max_position_embeddings": sequence_length,
        "tie_word_embeddings": is_tied,
    }
    token_block, feature_block = get_default_blocks(config, sequence_length)
    packing = "document" if mean_sample_tokens else "concatenate"
    lengths = sequence_length, mean_sample_tokens or sequence_length
    fields = {
        "name": "planned",
        "seed": 1,
        "last_step": 100,
        "gradient_version": 3,
        "model": Model(config),
        "data": Dataset((), sequence_length, packing, 0, vocabulary_size, 10**6, *lengths),
        "global_batch_size": batch_size,
        "token_block": token_block,
        "feature_block": feature_block,
        "arithmetic_version": 1,
    }
    return Job(**fields | overrides)


def describe_cluster(node_count, *, nodes_per_rack=None, uplink_gbit_s=None, **fields) -> Cluster:
    """Return nodes on separate hosts. A list in `fields` has one value for each node."""
    defaults = {
        "cores": 1,
        "memory_bytes": 16 * GIB,
        "gflops_per_core": 100.0,
        "network_gbit_s": 10.0,
        "disk_write_mb_s": 1000.0,
        "disk_bytes": 1000 * GIB,
    }
    nodes = []
    for index in range(node_count):
        rack = f"rack{index // nodes_per_rack}" if nodes_per_rack else None
        values = {"name": f"node{index}", "host": f"host{index}", "rack": rack} | defaults | fields
        nodes.append(Node(**{k: v[index] if isinstance(v, list) else v for k, v in values.items()}))
    return Cluster(tuple(nodes), uplink_gbit_s)


def build_deferring_plan(job, cluster, name, seed=0):
    """Return the plan `name` with deferred weight gradients in every stage."""
    strategy = plan_job(job, cluster, name, seed).strategy
    stages = tuple(replace(stage, defer_weight_gradients=True) for stage in strategy.stages)
    tokens = strategy.micro_batch_tokens if name == "random" else job.data.max_sample_tokens
    return build_plan(job, cluster, replace(strategy, stages=stages, micro_batch_tokens=tokens))


def build_two_groups(job, cluster, first_size):
    """Return a plan of two stages: a few operators on `first_size` nodes, and the rest."""
    strategy = plan_job(job, cluster, "data").strategy
    (stage,) = strategy.stages
    cut = len(stage.splits) * first_size // len(cluster.nodes)
    stages = (
        replace(stage, splits=stage.splits[:cut], replicas=stage.replicas[:first_size]),
        replace(stage, splits=stage.splits[cut:], replicas=stage.replicas[first_size:]),
    )
    return build_plan(job, cluster, replace(strategy, stages=stages, micro_batch_tokens=256))


def list_replica_names(plan):
    return [[plan.nodes[node] for (node,) in stage.replicas] for stage in plan.strategy.stages]
