"""Second holders among replicas, and the comparison of a twin's state with its owner's."""

import random
from types import SimpleNamespace

import pytest

from soapstone.controller.replication.placement import choose_partners
from soapstone.controller.replication.twins import choose_twin_partners, select_mirrored_owners
from tests.controller.replication.test_placement import build_members
from tests.simulation.training import build_job
from tests.simulation.world import World


def choose_holders(members, groups):
    owners = [member.node for member in members]
    outline = SimpleNamespace(nodes=[node.name for node in owners], twin_groups=groups)
    partners = choose_twin_partners(outline, owners, members, choose_partners)
    return partners, select_mirrored_owners(outline, partners)


def test_replicas_mirror_each_other_in_pairs_and_cycles_of_three():
    partners, mirrored = choose_holders(build_members(9), [(0, 1), (2, 3, 4)])
    assert mirrored.keys() == {"n0", "n1", "n2", "n3", "n4"}
    assert {partners[f"n{index}"] for index in range(5, 9)} == {"n5", "n6", "n7", "n8"}


@pytest.mark.parametrize("seed", range(5))
def test_twins_weaken_neither_failure_domains_nor_the_balance_of_disks(seed):
    generator = random.Random(seed)
    for _ in range(100):
        count = generator.randint(5, 30)
        members = build_members(count, generator.choice([1, 2, 4]), generator.choice([None, 4, 8]))
        indices = generator.sample(range(count), count)
        size = generator.randint(2, 7)
        partners, _ = choose_holders(
            members, [indices[start : start + size] for start in range(0, count, size + 1)]
        )
        expected, _ = choose_holders(members, [])
        nodes = {member.node.name: member.node for member in members}
        has_racks = len({node.rack for node in nodes.values()}) > 1
        assert partners == expected or set(partners.values()) == partners.keys() == nodes.keys()
        for owner, partner in partners.items():
            assert nodes[owner].host != nodes[partner].host
            assert not has_racks or nodes[owner].rack != nodes[partner].rack


def test_a_step_on_which_twins_disagree_is_repeated_instead_of_committed():
    world = World(0, node_count=2)
    world.has_twins = True
    errors = {3: 1}
    world.miscompute = lambda name, step: errors.pop(step, 0)
    job_id = world.submit_job(build_job(), "key")
    records = world.checker.records
    world.run_until(lambda: job_id in records and records[job_id].state == "finished")
    assert not errors
    assert records[job_id].generation > 2
    world.checker.check_history(job_id)
