"""A node's measured speed, as the API reports it and as stored plans record it."""

from math import exp, log

import msgspec

from soapstone.spec.cluster import Node

MIN_JUMP = log(1.4)
"""The smallest change of a node's log speed that makes it a straggler."""


def get_traffic_slowdown(cpu: float) -> float:
    """Return the factor on the cost of traffic at speed `cpu`. Only a straggler's exceeds 1."""
    return 1 / min(1.0, cpu * exp(MIN_JUMP))


class Calibration(msgspec.Struct, frozen=True):
    """Factors on each node's compute rate and its CPU time per byte, and its `speed_deviation`."""

    compute: float = 1.0
    network_cpu: float = 1.0
    deviation: float | None = None

    def scale_node(self, node: Node) -> Node:
        """Return the profile `node` with these corrections."""
        return msgspec.structs.replace(
            node,
            gflops_per_core=node.gflops_per_core * self.compute,
            network_cpu_seconds_per_gb=node.network_cpu_seconds_per_gb * self.network_cpu,
            speed_deviation=node.speed_deviation if self.deviation is None else self.deviation,
        )


class Speed(msgspec.Struct, frozen=True):
    """The rates of a node's CPU, link and disk, as multiples of those in its profile.

    `calibration` corrects every node, whether it has been measured or not.
    """

    cpu: float = 1.0
    link: float = 1.0
    disk: float = 1.0
    calibration: Calibration = msgspec.field(default=Calibration(), name="common")  # Stored key.

    def scale_node(self, node: Node) -> Node:
        """Return the profile `node` at this speed."""
        node = self.calibration.scale_node(node)
        traffic_slowdown = get_traffic_slowdown(self.cpu)
        return msgspec.structs.replace(
            node,
            gflops_per_core=node.gflops_per_core * self.cpu,
            network_cpu_seconds_per_gb=node.network_cpu_seconds_per_gb * traffic_slowdown,
            network_gbit_s=node.network_gbit_s * self.link,
            disk_write_mb_s=node.disk_write_mb_s * self.disk,
        )

    def get_departure(self, other: "Speed") -> float:
        """Return the largest factor by which one of the rates differs from that of `other`."""
        ratios = (self.cpu / other.cpu, self.link / other.link, self.disk / other.disk)
        return max(*ratios, 1 / min(ratios))


Speeds = dict[str, Speed]
"""By node name. A node without an entry has the speed of its profile."""
