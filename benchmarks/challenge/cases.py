"""Thirty jobs and clusters that the search was not developed on."""

from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.planner_cases import build_servers, read_job
from soapstone.spec.cluster import Cluster
from soapstone.spec.job import Job


def _describe_model(hidden: int, inner: int, layers: int, heads: int, kv_heads: int, vocab: int):
    return {
        "hidden_size": hidden,
        "intermediate_size": inner,
        "num_hidden_layers": layers,
        "num_attention_heads": heads,
        "num_key_value_heads": kv_heads,
        "vocab_size": vocab,
    }


_TIED = {"tie_word_embeddings": "true"}
_EXPERTS = {"num_experts": 128, "moe_intermediate_size": 768}
MODELS = {  # A file of benchmarks/models, and its overrides.
    "1.1B": ("llama_1b", {}),
    "1.2B tied": ("llama_7b", _describe_model(2048, 8192, 16, 32, 8, 128256) | _TIED),
    "2.5B tied": ("llama_7b", _describe_model(2048, 16384, 18, 16, 1, 256000) | _TIED),
    "3B": ("llama_3b", {}),
    "7B": ("llama_7b", {}),
    "7.6B": ("llama_7b", _describe_model(3584, 18944, 28, 28, 4, 152064)),
    "8B": ("llama_7b", _describe_model(4096, 14336, 32, 32, 8, 128256)),
    "13B": ("llama_7b", _describe_model(5120, 13824, 40, 40, 40, 32000)),
    "34B": ("llama_7b", _describe_model(7168, 20480, 60, 56, 8, 64000)),
    "70B": ("llama_7b", _describe_model(8192, 28672, 80, 64, 8, 32000)),
    "3B experts": ("qwen3_moe_3b", {}),
    "30B experts": ("qwen3_moe_3b", _describe_model(2048, 6144, 48, 32, 4, 151936) | _EXPERTS),
}


class Servers(NamedTuple):
    """`count` equal servers."""

    count: int
    cores: int = 64
    memory_gb: int = 256
    network_gbit_s: float = 25.0
    gflops_per_core: float = 62.5
    disk_write_mb_s: float = 1500.0


class Case(NamedTuple):
    """A job, and servers that fill racks of `rack_size` in order."""

    model: str
    batch_size: int
    sequence_length: int
    servers: list[Servers]
    rack_size: int = 40
    uplink_gbit_s: float = 250.0
    precision: str = "fp32"

    def build_job(self) -> Job:
        name, overrides = MODELS[self.model]
        settings = [f"model.overrides.{key}={value}" for key, value in overrides.items()]
        settings.append(f"training.precision={self.precision}")
        return read_job(name, self.batch_size, self.sequence_length, *settings)

    def build_cluster(self) -> Cluster:
        kinds = [kind for kind in self.servers for _ in range(kind.count)]
        cluster = build_servers(len(kinds), self.uplink_gbit_s)
        nodes = (
            replace(
                node,
                rack=f"rack{index // self.rack_size}",
                cores=kind.cores,
                memory_bytes=kind.memory_gb * 10**9,
                network_gbit_s=float(kind.network_gbit_s),
                gflops_per_core=float(kind.gflops_per_core),
                disk_write_mb_s=float(kind.disk_write_mb_s),
                bfloat16_speedup=1.9,
                int8_speedup=3.6,
            )
            for index, (node, kind) in enumerate(zip(cluster.nodes, kinds, strict=True))
        )
        return replace(cluster, nodes=tuple(nodes))


CASES = {
    "large-head": Case("1.2B tied", 64, 512, [Servers(6, 16, 32, 10)]),
    "one-kv-head": Case("2.5B tied", 8, 16384, [Servers(12, 32, 64)]),
    "prime-count": Case("7.6B", 60, 2048, [Servers(13, 32, 128, 10)]),
    "small-batch": Case("13B", 8, 2048, [Servers(24, 32, 128, 100)]),
    "one-sample": Case("8B", 1, 131072, [Servers(16)]),
    "three-samples": Case("7.6B", 3, 65536, [Servers(20, 64, 256, 10)]),
    "long-1b": Case("1.1B", 4, 131072, [Servers(10, 32, 64, 10)]),
    "long-70b": Case("70B", 8, 32768, [Servers(64)], 16, 100),
    "two-generations": Case("8B", 128, 4096, [Servers(8, 96, 384, 50, 120), Servers(12, 32, 128)]),
    "three-generations": Case(
        "34B",
        128,
        2048,
        [Servers(6, 128, 512, 100, 120), Servers(14), Servers(17, 24, 96, 10, 40)],
    ),
    "one-giant": Case("3B", 32, 2048, [Servers(1, 192, 768, 100, 120), Servers(7, 16, 32, 10)]),
    "fast-small-memory": Case("13B", 64, 4096, [Servers(6, 96, 32, 25, 120), Servers(6, 24, 512)]),
    "uneven-long": Case("7B", 4, 65536, [Servers(8, 96, 384, 50, 120), Servers(16, 48, 192)]),
    "uneven-one-sample": Case("3B", 1, 32768, [Servers(3, 64, 256), Servers(6, 32, 128)]),
    "graded-speeds": Case("7B", 16, 8192, [Servers(2, 24 + 8 * i, 128) for i in range(8)]),
    "mixed-links": Case("7B", 64, 1024, [Servers(8, 64, 256, 100), Servers(8, 64, 256, 1)]),
    "mixed-disks": Case("8B", 32, 512, [Servers(6), Servers(10, disk_write_mb_s=100)]),
    "thin-uplinks": Case("13B", 256, 2048, [Servers(48)], 8, 5),
    "two-sites": Case("7B", 128, 2048, [Servers(22, 32, 128)], 14, 1),
    "thin-uplinks-long": Case("8B", 8, 32768, [Servers(36)], 6, 4),
    "thin-uneven": Case(
        "34B", 64, 8192, [Servers(15, 96, 384, 50, 120), Servers(25, 48, 128)], 10, 10
    ),
    "gigabit": Case("3B", 96, 512, [Servers(18, 8, 16, 1, 100)]),
    "tight-70b": Case("70B", 64, 4096, [Servers(16, 64, 128)]),
    "tight-7b": Case("7B", 32, 2048, [Servers(4, 32, 45, 10)]),
    "tight-long": Case("13B", 4, 131072, [Servers(16, 64, 64)]),
    "tight-uneven": Case("34B", 32, 8192, [Servers(3, 64, 256), Servers(9, 64, 48)]),
    "int8-uplinks": Case("8B", 128, 4096, [Servers(28, 64, 128, 25, 120)], 7, 25, "int8"),
    "int8-70b": Case("70B", 256, 2048, [Servers(120)], 20, 50, "int8"),
    "experts-uneven": Case(
        "3B experts", 128, 1024, [Servers(4, 32, 64, 10), Servers(7, 16, 16, 10)], precision="bf16"
    ),
    "experts-30b": Case("30B experts", 128, 4096, [Servers(32, 64, 128)], 16, 50),
}
