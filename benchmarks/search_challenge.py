"""Try to beat the search with hand-written plans, on 30 cases. Step times are simulated.

    python -m benchmarks.search_challenge [--cases NAME...] [--descent-seconds N]

Each case lists the best hand shape known. With `--descent-seconds`, a brute-force descent tries to
improve it for that much CPU time. A ratio above 1.02 is a win over the search.
"""

import argparse
import json
from random import Random

from msgspec.structs import replace

from benchmarks.hand_plans import HandShape, find_hand_plan
from benchmarks.planner import EXAMPLES, MODELS, build_small_machines
from soapstone.models.config import get_default_blocks
from soapstone.planner.planning import pause_collector, search_nodes
from soapstone.planner.problem import Problem
from soapstone.spec.cluster import Cluster
from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.job import Dataset, Job, Model
from soapstone.spec.precision import Precision
from tests.support.planning import describe_job


def describe_model(model_type: str, sizes: tuple[int, ...], **fields: object) -> dict:
    """Return a config with `sizes`: hidden, intermediate, layers, heads, groups and vocabulary."""
    keys = ("hidden_size", "intermediate_size", "num_hidden_layers", "num_attention_heads")
    keys += ("num_key_value_heads", "vocab_size")
    return {"model_type": model_type, **dict(zip(keys, sizes, strict=True)), **fields}


SPEEDUPS = {"bfloat16_speedup": 1.75, "int8_speedup": 3.15}
CONFIGS = {
    "1b": json.loads((MODELS / "llama_1b.json").read_text()),
    "1.5b": describe_model("qwen2", (1536, 8960, 28, 12, 2, 151936), tie_word_embeddings=True),
    "3b": json.loads((MODELS / "llama_3b.json").read_text()),
    "8b": describe_model("llama", (4096, 14336, 32, 32, 8, 128256)),
    "13b": describe_model("llama", (5120, 13824, 40, 40, 40, 32000)),
    "32b": describe_model("qwen2", (5120, 27648, 64, 40, 8, 152064)),
    "70b": describe_model("llama", (8192, 28672, 80, 64, 8, 128256)),
    "moe1b": json.loads((MODELS / "sparse_1b.json").read_text()),
    "moe7b": describe_model(
        "olmoe", (2048, 1024, 16, 16, 16, 50304), num_experts=64, num_experts_per_tok=8
    ),
    "moe30b": json.loads((EXAMPLES / "qwen3_30b_a3b/config.json").read_text()),
    "moe47b": describe_model(
        "mixtral", (4096, 14336, 32, 32, 8, 32000), num_local_experts=8, num_experts_per_tok=2
    ),
}


def build_job(name: str) -> Job:
    """Return the job `MODEL-PRECISION-BATCHxLENGTH`, of 10,000 steps."""
    model_name, precision, size = name.split("-")[:3]
    batch_size, length = map(int, size.split("x"))
    config = CONFIGS[model_name] | {"max_position_embeddings": length}
    token_block, feature_block = get_default_blocks(config, length)
    return replace(
        describe_job(batch_size=batch_size),
        last_step=10_000,
        model=Model(config),
        data=Dataset((), length, "concatenate", 0, config["vocab_size"], 10**9, length, length),
        token_block=token_block,
        feature_block=feature_block,
        precision=Precision(precision),
    )


def build_servers(
    *generations: tuple[int, float], memory_gb: int = 256, uplink: float = 250.0, rack: int = 40
) -> Cluster:
    """Return (count, GFLOP/s a core) of the example's Zen 5 servers, in racks of `rack`."""
    server = read_cluster(EXAMPLES / "cluster_480_zen5.toml").nodes[0]
    server = replace(server, memory_bytes=memory_gb * 10**9, **SPEEDUPS)
    speeds = [speed for count, speed in generations for _ in range(count)]
    nodes = (
        replace(server, name=f"n{i}", host=f"n{i}", rack=f"r{i // rack}", gflops_per_core=speed)
        for i, speed in enumerate(speeds)
    )
    return Cluster(tuple(nodes), uplink)


def build_machines(core_counts: list[int], deviation: float = 0.0) -> Cluster:
    """Return virtual machines with 4 GiB a core, whose speeds deviate by `deviation`."""
    random = Random(len(core_counts))
    speeds = [135 * random.lognormvariate(0, deviation) for _ in core_counts]
    cluster = build_small_machines(speeds, 1)
    nodes = (
        replace(node, cores=cores, memory_bytes=cores << 32, network_gbit_s=3.0, **SPEEDUPS)
        for node, cores in zip(cluster.nodes, core_counts, strict=True)
    )
    return replace(cluster, nodes=tuple(nodes))


def list_clusters() -> dict[str, Cluster]:
    """Return the cluster of each case, by the name of its job, to which a word may be added."""
    servers = build_servers
    machines = build_machines
    return {
        "1b-fp32-48x512": machines([2] * 24, 0.15),
        "1b-int8-96x1024": machines([1, 2, 4, 8] * 6),
        "1b-bf16-4x16384": machines([8] * 12),
        "1b-fp32-2x131072": servers((16, 135)),
        "1.5b-fp32-64x512": machines([2] * 32),
        "1.5b-int8-256x2048": servers((20, 135)),
        "3b-fp32-32x2048-tight": machines([2] * 24),
        "3b-bf16-96x512": machines([4] * 40, 0.1),
        "3b-int8-16x8192": servers((24, 135), uplink=20, rack=8),
        "8b-bf16-512x2048": servers((48, 135)),
        "8b-int8-64x4096-uneven": servers((24, 135), (24, 60)),
        "8b-fp32-8x32768": servers((32, 135)),
        "8b-bf16-4x131072": servers((32, 135)),
        "8b-bf16-128x512-thin": servers((32, 135), uplink=10, rack=8),
        "13b-fp32-32x2048": servers((64, 62)),
        "13b-int8-256x1024-tight": servers((16, 135), memory_gb=32),
        "13b-bf16-16x16384-uneven": servers((16, 135), (21, 90)),
        "32b-int8-512x2048": servers((96, 135)),
        "32b-bf16-64x8192-thin": servers((80, 135), uplink=40, rack=20),
        "32b-fp32-48x4096-tight": servers((40, 62), memory_gb=64),
        "70b-bf16-256x4096": servers((120, 135)),
        "70b-int8-128x2048-uneven": servers((40, 135), (40, 70)),
        "70b-fp32-16x8192": servers((64, 135)),
        "moe1b-int8-64x2048": machines([4] * 16, 0.1),
        "moe7b-bf16-128x4096": servers((24, 135)),
        "moe7b-int8-64x512-tight": machines([4] * 32),
        "moe30b-int8-512x2048": servers((96, 135)),
        "moe30b-bf16-16x32768": servers((48, 135)),
        "moe47b-int8-256x2048-thin": servers((64, 135), uplink=25, rack=16),
        "moe47b-bf16-32x8192-uneven": servers((32, 135), (16, 80)),
    }


BEST_HAND_SHAPES = {
    "1b-fp32-48x512": HandShape(1, "heads", 11),
    "1b-int8-96x1024": HandShape(1, "heads", 4, 2, 1, 1, True, True, 1.5),
    "1b-bf16-4x16384": HandShape(4, "heads", 3, 4, 1, 1),
    "1b-fp32-2x131072": HandShape(16, "heads", 1, 1, 1, 2),
    "1.5b-fp32-64x512": HandShape(1, "heads", 11),
    "1.5b-int8-256x2048": HandShape(1, "heads", 4, 3),
    "3b-fp32-32x2048-tight": HandShape(2, "tensor", 12, 2),
    "3b-bf16-96x512": HandShape(1, "heads", 10),
    "3b-int8-16x8192": HandShape(4, "heads", 3, 3, 1, 1),
    "8b-bf16-512x2048": HandShape(1, "heads", 8, 4, 1, 0, True),
    "8b-int8-64x4096-uneven": HandShape(1, "heads", 6, 4),
    "8b-fp32-8x32768": HandShape(8, "heads", 2, 8, 1, 1),
    "8b-bf16-4x131072": HandShape(8, "heads", 4, 8, 1, 2, True),
    "8b-bf16-128x512-thin": HandShape(1, "heads", 8, 1, 1, 2, True),
    "13b-fp32-32x2048": HandShape(4, "tokens", 8, 4, 1, 1, False, True, 1.5),
    "13b-int8-256x1024-tight": HandShape(1, "heads", 16, 1, 1, 0, True),
    "13b-bf16-16x16384-uneven": HandShape(8, "heads", 4, 8, 1, 0, True),
    "32b-int8-512x2048": HandShape(1, "heads", 4, 16),
    "32b-bf16-64x8192-thin": HandShape(4, "heads", 8, 4),
    "32b-fp32-48x4096-tight": HandShape(2, "tensor", 10, 4, 1, 2),
    "70b-bf16-256x4096": HandShape(2, "heads", 20, 4, 1, 0, True),
    "70b-int8-128x2048-uneven": HandShape(1, "heads", 10, 8),
    "70b-fp32-16x8192": HandShape(8, "heads", 8, 8, 1, 1, True),
    "moe1b-int8-64x2048": HandShape(1, "heads", 4),
    "moe7b-bf16-128x4096": HandShape(1, "heads", 4, 4, 1, 0, True),
    "moe7b-int8-64x512-tight": HandShape(1, "heads", 8, 7, 1, 1, True, True, 1.5),
    "moe30b-int8-512x2048": HandShape(1, "heads", 24, 2, 1, 0, True),
    "moe30b-bf16-16x32768": HandShape(4, "heads", 6, 8, 1, 0, True),
    "moe47b-int8-256x2048-thin": HandShape(1, "heads", 8, 4, 1, 0, True),
    "moe47b-bf16-32x8192-uneven": HandShape(4, "heads", 12, 3),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+")
    parser.add_argument("--descent-seconds", type=float, default=0.0)
    options = parser.parse_args()
    clusters = list_clusters()
    ratios = []
    for name in options.cases or clusters:
        job = build_job(name)
        cluster = clusters[name]
        start = BEST_HAND_SHAPES[name]
        plan = search_nodes(job, cluster).plan
        with pause_collector():
            problem = Problem(job, cluster)
            shape, seconds, count = find_hand_plan(problem, start, options.descent_seconds)
        stages = plan.strategy.stages
        predicted = plan.predicted
        ratios.append(predicted.step_seconds / seconds)
        print(
            f"{name:28} {ratios[-1]:.3f}: bound {predicted.lower_bound_seconds:.4g} s, searched "
            f"{predicted.step_seconds:.4g} s in {plan.search_seconds:.0f} s (width "
            f"{max(s.width for s in stages)}, {len({s.replicas for s in stages})} groups, "
            f"{len(stages)} stages), best of {count} by hand {seconds:.4g} s {tuple(shape)}",
            flush=True,
        )
    print(f"{sum(r > 1.02 for r in ratios)} of {len(ratios)} lose over 2%, worst {max(ratios):.3f}")


if __name__ == "__main__":
    main()
