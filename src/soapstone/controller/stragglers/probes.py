"""One set of simultaneous probes, and the nodes' answers."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from soapstone.controller.environment import Environment
from soapstone.controller.membership import Membership
from soapstone.controller.stragglers.flows import Flow, FlowRates
from soapstone.protocol.messages import DeviceProbed, LinksProbed, ProbeDevice, ProbeLinks
from soapstone.spec.cluster import Node

LINK_PROBE_SECONDS = 1.2


@dataclass
class ProbeRound:
    """Measures `flows`, `cpu_nodes` and `disk_nodes`, with the workers of `paused_nodes` stopped.

    A node that does not answer is missing from `flow_rates`, `cpu_rates` and `disk_rates`.
    """

    flows: Sequence[Flow] = ()
    cpu_nodes: Sequence[Node] = ()
    disk_nodes: Sequence[Node] = ()
    paused_nodes: Sequence[Node] = ()
    flow_rates: FlowRates = field(default_factory=dict)
    cpu_rates: dict[str, float] = field(default_factory=dict)
    disk_rates: dict[str, float] = field(default_factory=dict)

    def send_requests(
        self, probe_id: int, environment: Environment, membership: Membership
    ) -> None:
        """Start the probes of the nodes that are still connected."""
        members = membership.members
        paused = {node.name for node in self.paused_nodes if self.flows or node in self.cpu_nodes}
        self._downloads: dict[str, list[Flow]] = defaultdict(list, {n: [] for n in sorted(paused)})
        for flow in self.flows:
            if flow.source.name in members:
                self._downloads[flow.target.name].append(flow)
        for name, flows in self._downloads.items():
            request = ProbeLinks(
                probe_id=probe_id,
                addresses=tuple(members[flow.source.name].join.store_address for flow in flows),
                seconds=LINK_PROBE_SECONDS,
                pauses_worker=name in paused,
            )
            environment.send([name], request)
        environment.send(_list_names(self.cpu_nodes), ProbeDevice(probe_id=probe_id, device="cpu"))
        environment.send(
            _list_names(self.disk_nodes), ProbeDevice(probe_id=probe_id, device="disk")
        )

    def handle_answer(self, name: str, answer: LinksProbed | DeviceProbed) -> None:
        """Record the `answer` of node `name`."""
        if isinstance(answer, LinksProbed):
            self.flow_rates |= zip(self._downloads.pop(name, ()), answer.rates_gbit_s, strict=False)
        elif answer.device == "cpu":
            self.cpu_rates[name] = answer.rate
        else:
            self.disk_rates[name] = answer.rate

    def list_awaited_names(self) -> set[str]:
        """Return the nodes that owe an answer."""
        return {
            *self._downloads,
            *(node.name for node in self.cpu_nodes if node.name not in self.cpu_rates),
            *(node.name for node in self.disk_nodes if node.name not in self.disk_rates),
        }


def _list_names(nodes: Iterable[Node]) -> list[str]:
    return [node.name for node in nodes]
