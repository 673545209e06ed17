"""Has new nodes measure their links, all at the same time, before any plan uses them."""

from soapstone.protocol.environment import Environment
from soapstone.protocol.membership import Member, Membership
from soapstone.protocol.messages import MeasureLinks

PEER_COUNT = 3
MEASUREMENT_SECONDS = 1.5


def request_link_measurements(environment: Environment, membership: Membership) -> None:
    """Send `MeasureLinks` to each member that asked for it and has a peer on another host."""
    members = list(membership.members.values())
    waiting = [member for member in members if member.needs_link_measurement]
    if not waiting or not membership.has_started() or not membership.have_joins_settled():
        return
    for position, member in enumerate(waiting):
        # Cyclic offsets give each node as many flows out as in. Other new nodes are idle.
        candidates = waiting[position + 1 :] + waiting[:position]
        if peers := _choose_peers(member, candidates) or _choose_peers(member, members):
            addresses = tuple(peer.join.store_address for peer in peers)
            request = MeasureLinks(addresses=addresses, seconds=MEASUREMENT_SECONDS)
            environment.send([member.node.name], request)
            membership.await_links(member.node.name, MEASUREMENT_SECONDS)


def _choose_peers(member: Member, candidates: list[Member]) -> list[Member]:
    """Prefer the member's own rack, so that an uplink is not mistaken for its interface."""
    remote = [peer for peer in candidates if peer.node.host != member.node.host]
    peers = [peer for peer in remote if peer.node.rack == member.node.rack] or remote
    return peers[:: max(1, len(peers) // PEER_COUNT)][:PEER_COUNT]
