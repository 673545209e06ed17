"""The hardware that a job is planned for, measured or described in a cluster file."""

from collections.abc import Sequence
from statistics import median

import msgspec

from soapstone.spec.precision import Precision

DEFAULT_NETWORK_CPU_SECONDS_PER_GB = 0.35
DEFAULT_MEMORY_GB_S = 400.0
DEFAULT_IDLE_MEMORY_BYTES = 160 * 10**6
"""The zygote with all kernels, and the agent's own pages. Real nodes measure theirs."""

COPIED_PAGE_BYTES = 24 << 20
"""The zygote's pages that a fork copies when it changes the reference counts in them."""

CATALOG_ENTRY_BYTES = 600
"""What a store holds in memory for each chunk of each stored step."""

BACKGROUND_COST_RATIO = 1.25
"""`network_cpu_seconds_per_gb` over the cost of back-to-back transfers, such as those of the link
measurement and those between the ranks of a replica (journal/simulator.md).
"""


class Node(msgspec.Struct, frozen=True, kw_only=True):
    """One node. Nodes with the same `host` share that host's network interface and disk.

    `memory_bytes` limits all processes of the node together. `loopback` is true for nodes whose
    traffic to each other stays on one machine. `network_cpu_seconds_per_gb` is the CPU time that
    the node spends on each gigabyte that it sends, and on each that it receives. `round_trip_ms` is
    set once the node has measured its links. `idle_memory_bytes` is what it uses without a worker,
    including the pages that a host's nodes share. `cross_rack_round_trip_ms` is set once
    it has measured against other racks, and `rack_uplink_gbit_s` if an uplink limited that rate.
    `bfloat16_speedup` and `int8_speedup` are the rates of those products over `gflops_per_core`.
    `speed_deviation` is the relative standard deviation of the node's speed in a step around
    `gflops_per_core`. `memory_gb_s` limits the memory traffic of all its cores together.
    """

    name: str
    host: str
    rack: str | None = None
    cores: int
    memory_bytes: int
    gflops_per_core: float
    network_gbit_s: float
    disk_write_mb_s: float
    disk_bytes: int
    loopback: bool = False
    network_cpu_seconds_per_gb: float = DEFAULT_NETWORK_CPU_SECONDS_PER_GB
    round_trip_ms: float | None = None
    idle_memory_bytes: int = DEFAULT_IDLE_MEMORY_BYTES
    cross_rack_round_trip_ms: float | None = None
    rack_uplink_gbit_s: float | None = None
    bfloat16_speedup: float = 1.0
    speed_deviation: float = 0.0
    int8_speedup: float = 1.0
    memory_gb_s: float = DEFAULT_MEMORY_GB_S

    def get_product_speedup(self, precision: Precision) -> float:
        """Return the rate of matrix products in `precision`, over `gflops_per_core`."""
        speedups = {Precision.FLOAT32: 1.0, Precision.BFLOAT16: self.bfloat16_speedup}
        return speedups.get(precision, self.int8_speedup)

    def get_attention_speedup(self, precision: Precision) -> float:
        """Return the same for attention, which takes about as long in int8 as in bfloat16."""
        return 1.0 if precision == Precision.FLOAT32 else self.bfloat16_speedup


class Cluster(msgspec.Struct, frozen=True):
    """Nodes and the network between them. `round_trip_ms` holds between racks too by default.

    The last two fields are set only for a running job. It has lost nodes at the rate
    `losses_per_second`, and its packed gradients have `gradient_size_ratio` times the usual size.
    """

    nodes: tuple[Node, ...]
    rack_uplink_gbit_s: float | None = None
    round_trip_ms: float = 0.1
    cross_rack_round_trip_ms: float | None = None
    losses_per_second: float = 0.0
    gradient_size_ratio: float = 1.0

    def select_nodes(self, nodes: Sequence[Node]) -> "Cluster":
        """Return this network with `nodes`, and with the medians of what they have measured.

        A given uplink rate stays. Otherwise at least half of the nodes that measured must have
        found a limit, because a node that joins later measures alone or beside a running job.
        """
        round_trips = [node.round_trip_ms for node in nodes if node.round_trip_ms is not None]
        remote = [ms for node in nodes if (ms := node.cross_rack_round_trip_ms) is not None]
        uplinks = [rate for node in nodes if (rate := node.rack_uplink_gbit_s) is not None]
        uplink_gbit_s = median(uplinks) if uplinks and 2 * len(uplinks) >= len(remote) else None
        return Cluster(
            tuple(nodes),
            self.rack_uplink_gbit_s or uplink_gbit_s,
            median(round_trips or [self.round_trip_ms]),
            median(remote) if remote else self.cross_rack_round_trip_ms,
            self.losses_per_second,
            self.gradient_size_ratio,
        )
