"""The choice of witnesses, and the intersection of their quorums."""

from collections import Counter
from itertools import combinations

import pytest
from msgspec.structs import replace

from soapstone.controller.log import quorum
from soapstone.controller.log.stored_log import Head
from soapstone.controller.log.takeover import has_enough_witnesses
from soapstone.protocol.witness import LogState, Position, Witness
from tests.support.metadata_log import build_hello, create_replica


def select_witnesses(host_count, nodes_per_host=1, rack_count=1):
    return quorum.select_witnesses(
        quorum.WitnessCandidate(
            Witness(f"{host}-{i}", f"{host}", f"{host % rack_count}", f"{host}-{i}")
        )
        for host in range(host_count)
        for i in range(nodes_per_host)
    )


def build_state(members):
    return LogState(log_id="log", position=Position(), witness_sets=(members,))


@pytest.mark.parametrize("nodes_per_host", [1, 3])
@pytest.mark.parametrize("host_count", range(1, 7))
def test_every_restore_includes_a_holder_of_every_release(host_count, nodes_per_host):
    members = select_witnesses(host_count, nodes_per_host)
    state = build_state(members)
    ids = [item.replica_id for item in members]
    subsets = [set(subset) for size in range(len(ids) + 1) for subset in combinations(ids, size)]
    releases = [subset for subset in subsets if quorum.may_release(state, subset)]
    restores = [subset for subset in subsets if quorum.may_restore(state, subset)]
    assert releases and restores
    assert all(release & restore for release in releases for restore in restores)
    for release in releases:
        assert len({key.partition("-")[0] for key in release}) >= min(2, host_count)


@pytest.mark.parametrize(("host_count", "nodes_per_host"), [(2, 2), (2, 5), (3, 1), (9, 4)])
def test_no_single_node_is_needed_for_a_release(host_count, nodes_per_host):
    members = select_witnesses(host_count, nodes_per_host)
    for lost in members:
        ids = {item.replica_id for item in members if item != lost}
        assert quorum.may_release(build_state(members), ids)


@pytest.mark.parametrize(("rack_count", "expected"), [(2, [2, 3]), (3, [1, 2, 2]), (8, [1] * 5)])
def test_witnesses_are_spread_evenly_over_racks(rack_count, expected):
    members = select_witnesses(40, 2, rack_count)
    assert sorted(Counter(item.rack for item in members).values()) == expected
    assert quorum.count_hosts(members) == quorum.WITNESS_COUNT


@pytest.mark.parametrize("host_count", range(3))
def test_a_controller_whose_witnesses_are_retired_still_needs_two_hosts(host_count):
    members = select_witnesses(2)
    state = replace(build_state(members), retired_ids=tuple(item.replica_id for item in members))
    hellos = [build_hello(name, create_replica(name)) for name in "ab"[:host_count]]
    assert has_enough_witnesses(Head(state), hellos) == (host_count == 2)
