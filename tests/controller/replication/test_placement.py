import errno
import os
import random
from collections import Counter

import pytest

from soapstone.controller.nodes.membership import Member
from soapstone.controller.replication.placement import (
    build_placement,
    choose_keepers,
    choose_partners,
    get_missing_chunks,
    plan_copies,
    plan_rack_copies,
    split_placement,
)
from soapstone.protocol.checkpoint import ChunkShard
from soapstone.protocol.messages import Heartbeat, Join
from soapstone.protocol.ranges import build_ranges, format_ranges, iterate_chunks, merge_ranges
from soapstone.protocol.versions import VERSIONS
from tests.support.simulation.world import build_node


def build_member(name, host=None, rack=None, draining=False):
    node = build_node(name, host, rack)
    join = Join(
        versions=VERSIONS, node=node, disk_id=name, store_address=(name, 1), draining=draining
    )
    return Member(join, 0.0, 0.0, set())


def build_members(count, nodes_per_host=1, nodes_per_rack=None):
    return [
        build_member(
            f"n{index}",
            f"h{index // nodes_per_host}",
            nodes_per_rack and f"r{index // nodes_per_rack}",
        )
        for index in range(count)
    ]


def test_ranges_merge_and_format():
    assert merge_ranges([(5, 7), (0, 2), (2, 3), (6, 6), (9, 9), (5, 6)]) == ((0, 3), (5, 7))
    assert format_ranges(((0, 4), (7, 8), (9, 12), (20, 22)), 2) == "0-3, 7, and 5 more"


@pytest.mark.parametrize("seed", range(20))
def test_a_placement_lists_exactly_the_holders_of_each_chunk(seed):
    generator = random.Random(seed)
    chunks = {name: set(generator.sample(range(45), 15)) for name in "abcd"}
    placement = build_placement({name: build_ranges(held) for name, held in chunks.items()}, 40)
    expected = {c: tuple(name for name in chunks if c in chunks[name]) for c in range(40)}
    parts = split_placement(placement, [((0, 13),), (), ((13, 40),)])
    for shards in (placement, [shard for part in parts for shard in part]):
        assert {c: s.holders for s in shards for c in iterate_chunks(s.chunks)} == expected
    assert get_missing_chunks(placement) == build_ranges(c for c in expected if not expected[c])


@pytest.mark.parametrize(
    ("count", "nodes_per_host", "nodes_per_rack", "pair_count"),
    [(2, 1, None, 1), (3, 1, None, 3), (480, 1, 40, 240), (471, 1, 40, 237), (1000, 4, 40, 500)],
)
def test_partners_are_few_balanced_and_separate(count, nodes_per_host, nodes_per_rack, pair_count):
    members = build_members(count, nodes_per_host, nodes_per_rack)
    nodes = {member.node.name: member.node for member in members}
    partners = choose_partners(list(nodes.values()), members)
    assert len({frozenset(pair) for pair in partners.items()}) == pair_count
    assert Counter(partners.values()) == Counter(nodes.keys())
    for owner, partner in partners.items():
        assert nodes[owner].host != nodes[partner].host
        assert nodes_per_rack is None or nodes[owner].rack != nodes[partner].rack


@pytest.mark.parametrize("nodes_per_rack", [None, 40])
@pytest.mark.parametrize("lost_indices", [[7], range(4), range(100, 104), range(3, 200, 20)])
def test_few_partners_change_after_a_loss(lost_indices, nodes_per_rack):
    members = build_members(480, 4, nodes_per_rack)
    previous = choose_partners([member.node for member in members], members)
    members = [member for index, member in enumerate(members) if index not in lost_indices]
    nodes = {member.node.name: member.node for member in members}
    partners = choose_partners(list(nodes.values()), members, previous)
    assert sum(partners[name] != previous[name] for name in nodes) <= 5 * len(lost_indices)
    assert len({frozenset(pair) for pair in partners.items()}) <= 241
    assert Counter(partners.values()) == Counter(nodes.keys())
    for owner, partner in partners.items():
        assert nodes[owner].host != nodes[partner].host
        assert nodes_per_rack is None or nodes[owner].rack != nodes[partner].rack


@pytest.mark.parametrize("nodes_per_rack", [None, 40])
@pytest.mark.parametrize("new_indices", [[7], range(100, 104), range(3, 200, 20)])
def test_few_partners_change_when_owners_return(new_indices, nodes_per_rack):
    members = build_members(480, 4, nodes_per_rack)
    others = [member for index, member in enumerate(members) if index not in new_indices]
    previous = choose_partners([member.node for member in others], others)
    partners = choose_partners([member.node for member in members], members, previous)
    assert sum(partners[name] != previous[name] for name in previous) <= 5 * len(new_indices)
    assert Counter(partners.values()) == Counter(member.node.name for member in members)


def test_owners_of_one_rack_use_another_rack_and_a_draining_node_comes_last():
    members = [build_member("a", rack="1"), build_member("b", rack="1")]
    owners = [member.node for member in members]
    draining = build_member("d", rack="2", draining=True)
    assert choose_partners(owners, [*members, build_member("c", rack="2")]) == {"a": "c", "b": "c"}
    assert choose_partners(owners, [*members, draining]) == {"a": "b", "b": "a"}
    assert choose_partners(owners[:1], [members[0], draining]) == {"a": "d"}
    assert choose_partners(owners[:1], [members[0], build_member("e", host="a")]) is None


@pytest.mark.parametrize(
    ("holder_fraction", "target_fraction", "is_copied"),
    [(0.9, 0.6, True), (0.9, 0.4, False), (0.3, 0.25, True), (0.05, 0.15, False)],
)
def test_a_copy_for_another_rack_needs_free_disk_space(holder_fraction, target_fraction, is_copied):
    members = {member.node.name: member for member in build_members(3, nodes_per_rack=2)}
    fractions = (holder_fraction, holder_fraction, target_fraction)
    for member, fraction in zip(members.values(), fractions, strict=True):
        member.heartbeat = Heartbeat(free_disk_bytes=int(fraction * member.node.disk_bytes))
    placement = (ChunkShard(((0, 4),), ("n0", "n1")),)
    assert ("n2" in plan_rack_copies(placement, members, list(members.values()))) == is_copied


def test_copies_replace_lost_draining_and_failing_holders():
    members = {name: build_member(name) for name in "abc"}
    members |= {"a2": build_member("a2", host="a"), "d": build_member("d", draining=True)}
    members["f"] = build_member("f")
    members["f"].heartbeat = Heartbeat(store_error="full")
    holders = [("a", "b"), (), ("a",), ("a", "a2"), ("b", "d"), ("b", "f")]
    placement = tuple(
        ChunkShard(((index, index + 1),), names) for index, names in enumerate(holders)
    )
    copies = plan_copies(placement, members, [members[name] for name in ("a2", "c", "d")])
    targets = {shard.holders: target for target, shards in copies.items() for shard in shards}
    assert targets == {("a",): "c", ("a", "a2"): "c", ("b", "d"): "a2", ("b", "f"): "a2"}


@pytest.mark.parametrize("full_count", [1, 2, 3])
def test_a_full_disk_keeps_the_only_copy_in_its_rack(full_count):
    holders = build_members(3, nodes_per_rack=2)
    for member in holders[-full_count:]:
        member.heartbeat = Heartbeat(store_error=os.strerror(errno.ENOSPC))
    keepers = choose_keepers(holders)
    assert not keepers or "n2" in keepers
