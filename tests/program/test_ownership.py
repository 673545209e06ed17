"""The assignment of chunks to owners."""

from collections import Counter

import numpy as np

from soapstone.program.ownership import ChunkUsers, OwnerLimits, assign_owners, encode_runs

SIZE = 1600
AMPLE = 1 << 40


def build_users(nodes, node_count=4):
    element_bytes = np.array([12 if node in nodes else 24 for node in range(node_count)])
    return ChunkUsers(np.array(nodes), element_bytes)


def build_limits(memory=(AMPLE,) * 4, disk=(AMPLE,) * 4, speeds=(1.0,) * 4):
    return OwnerLimits(np.array(memory), np.array(disk), np.array(speeds))


def test_users_own_equal_shares():
    users = [build_users([0, 1])] * 10 + [build_users([2])] * 4
    owners = assign_owners([SIZE] * 14, users, build_limits(), {})
    assert Counter(owners[:10]) == {0: 5, 1: 5}
    assert owners[10:] == [2] * 4


def test_each_part_of_the_model_has_many_owners_in_few_runs():
    owners = assign_owners([SIZE] * 4096, [build_users([0, 1, 2, 3])] * 4096, build_limits(), {})
    assert all(len(set(owners[start : start + 64])) == 4 for start in range(0, 4096, 64))
    assert len(encode_runs(owners)) == 256


def test_a_slow_node_owns_less():
    limits = build_limits(speeds=(1.0, 0.25, 1.0, 1.0))
    owners = assign_owners([SIZE] * 10, [build_users([0, 1])] * 10, limits, {})
    assert Counter(owners) == {0: 8, 1: 2}


def test_chunks_spill_when_memory_or_disk_is_full():
    limits = build_limits(
        memory=(3 * 12 * SIZE, AMPLE, 24 * SIZE, AMPLE), disk=(AMPLE, 2 * SIZE, AMPLE, AMPLE)
    )
    owners = assign_owners([SIZE] * 10, [build_users([0, 1])] * 10, limits, {})
    assert Counter(owners) == {0: 3, 1: 2, 2: 1, 3: 4}


def test_previous_owners_keep_their_chunks():
    previous = {chunk: chunk % 4 for chunk in range(40) if chunk % 5}
    owners = assign_owners([SIZE] * 40, [build_users([0, 1, 2, 3])] * 40, build_limits(), previous)
    assert all(owners[chunk] == node for chunk, node in previous.items())
    assert set(Counter(owners).values()) == {10}


def test_new_nodes_relieve_an_overloaded_previous_owner():
    previous = dict.fromkeys(range(40), 0)
    owners = assign_owners([SIZE] * 40, [build_users([0, 1, 2, 3])] * 40, build_limits(), previous)
    assert sorted(Counter(owners).values()) == [8, 9, 9, 14]


def test_runs_encode_consecutive_owners():
    assert encode_runs([2, 2, 0, 2]) == ((2, 2), (1, 0), (1, 2))
