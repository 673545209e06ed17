"""Cores, disks, links and rack uplinks that tests slow down, and the probes that measure them."""

from collections import Counter, defaultdict

from soapstone.protocol import messages

PROBE_NOISE = 0.15


class Hardware:
    """`speeds` is by resource and by node name, or by rack for an uplink.

    A step has `work_seconds` of compute on one node. At normal speeds, each disk, link and uplink
    that the step uses is busy for `busy_fraction` of that node's share, which hides that time.
    """

    def __init__(self, world):
        self.speeds = defaultdict(lambda: 1.0)
        self.work_seconds = 0.0
        self.busy_fraction = 0.3
        self.pause_count = 0
        self._world = world

    def compute_step_seconds(self, name, peers, holders):
        rack = self._get_rack(name)
        used = [("link", name), *((key, holder) for key in ("disk", "link") for holder in holders)]
        if any(self._get_rack(other) != rack for other in (*peers, *holders)):
            used.append(("uplink", rack))
        ratios = [self.busy_fraction / self.speeds[key] for key in used]
        return self.work_seconds / len(peers) * max(1 / self.speeds["cpu", name], *ratios)

    def describe_work(self, name):
        """Return the work of one second of compute."""
        if not self.work_seconds:
            return messages.StepWork()
        return messages.StepWork(
            1.0, self._get_node(name).gflops_per_core * self.speeds["cpu", name]
        )

    def answer_probe(self, name, request):
        node = self._get_node(name)
        if isinstance(request, messages.ProbeDevice):
            rate = node.gflops_per_core if request.device == "cpu" else node.disk_write_mb_s
            rate *= self.speeds[request.device, name] * self._draw_noise()
            return messages.DeviceProbed(
                probe_id=request.probe_id, device=request.device, rate=rate
            )
        self.pause_count += request.pauses_worker
        rates = tuple(
            self._get_path_gbit_s(source, name) / len(request.addresses) * self._draw_noise()
            for source, _ in request.addresses
        )
        return messages.LinksProbed(probe_id=request.probe_id, rates_gbit_s=rates)

    def _get_path_gbit_s(self, *names):
        """A normal uplink carries as much as its rack's links."""
        racks = Counter(map(self._get_rack, names))
        speeds = [self.speeds["link", name] for name in names]
        speeds += [self.speeds["uplink", rack] for rack in racks if len(racks) > 1]
        return self._get_node(names[0]).network_gbit_s * min(speeds)

    def _draw_noise(self):
        return self._world.queue.random.lognormvariate(0, PROBE_NOISE)

    def _get_node(self, name):
        return self._world.agents[name].node

    def _get_rack(self, name):
        return self._get_node(name).rack
