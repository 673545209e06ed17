"""The choice of second holders among the replicas that can mirror each other's chunks."""

from collections.abc import Callable, Mapping, Sequence

from soapstone.controller.environment import PlanOutline
from soapstone.controller.membership import Member
from soapstone.spec.cluster import Node

Partners = dict[str, str]


def choose_twin_partners(
    outline: PlanOutline,
    owners: Sequence[Node],
    candidates: Sequence[Member],
    choose_partners: Callable[[Sequence[Node], Sequence[Member]], Partners | None],
) -> Partners | None:
    """Return the result of `choose_partners`, applied within each twin group and then to the rest.

    Twins are given up until the rest can hold each other's chunks, so no disk gets a third share.
    """
    nodes = {node.name: node for node in owners}
    cycles: list[Partners] = []
    for group in outline.twin_groups:
        names = (outline.nodes[index] for index in group)
        members = [nodes[name] for name in names if name in nodes]
        cycles += _list_cycles(choose_partners(members, candidates) or {})
    dissolved_count = 0
    while True:
        kept = {name: twin for cycle in cycles[dissolved_count:] for name, twin in cycle.items()}
        partners = choose_partners([node for node in owners if node.name not in kept], candidates)
        if not kept or (partners is not None and partners.keys() == set(partners.values())):
            return None if partners is None else kept | partners
        dissolved_count = 2 * dissolved_count or 1


def select_mirrored_owners(outline: PlanOutline, partners: Mapping[str, str]) -> dict[str, str]:
    """Return, by twin, the node of its group whose second holder it is. Both own chunks."""
    groups = {outline.nodes[index]: group[0] for group in outline.twin_groups for index in group}
    return {
        partner: owner
        for owner, partner in partners.items()
        if owner in groups and partner in partners and groups.get(partner) == groups[owner]
    }


def _list_cycles(partners: Partners) -> list[Partners]:
    """Return the pairs and the cycles of three in `partners`."""
    cycles = []
    for first, second in partners.items():
        names = dict.fromkeys([first, second, partners.get(second, second)])
        if first == min(names) and names.keys() == set(map(partners.get, names)):
            cycles.append({name: partners[name] for name in names})
    return cycles
