"""The task policies, without an executor."""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.planner.planning import build_plan, find_plan, simulate_plan
from soapstone.program.actions import ActionKind
from soapstone.program.policies.claims import ClaimPolicy
from soapstone.program.policies.stored_order import StoredOrderPolicy
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import Peers
from soapstone.runtime.policy_host import PolicyHost
from soapstone.spec.plan import Phase
from tests.support.engines import build_cluster
from tests.support.jobs import build_tiny_job
from tests.support.memory_mesh import MemoryNetwork
from tests.support.planning import build_deferring_plan


@pytest.fixture
def program(tmp_path):
    """The middle stage of a pipeline of 8 micro-batches, with deferred weight gradients."""
    job, cluster = build_tiny_job(tmp_path, global_batch_size=8), build_cluster(3)
    plan = build_deferring_plan(job, cluster, "pipeline")
    ((node,),) = plan.strategy.stages[1].replicas
    return simulate_plan(job, cluster, plan).assembly.node_programs[node]


def list_actions(program, micro_batches, is_ready):
    return list(iter(StoredOrderPolicy(program, micro_batches, is_ready).choose_action, None))


def test_only_weight_gradients_move_and_only_while_the_next_action_is_blocked(program):
    planned = list_actions(program, range(8), lambda _: True)
    blocked = list_actions(program, range(8), lambda action: action.kind == ActionKind.OPEN_INBOX)
    assert blocked != planned == sorted(blocked, key=planned.index) == program.actions
    fixed = [action for action in blocked if action.task.phase != Phase.WEIGHT_GRADIENT]
    assert fixed == sorted(fixed, key=planned.index)
    tasks = [action.task for action in blocked if action.kind == ActionKind.RUN]
    for micro_batch in range(8):
        assert [task.phase for task in tasks if task.micro_batch == micro_batch] == list(Phase)


def test_a_larger_batch_repeats_the_schedule_without_its_empty_micro_batches(program):
    micro_batches = [0, 3, 7, 9, 24]
    policy = StoredOrderPolicy(program, micro_batches, lambda _: False)
    assert [policy.count_remaining_tasks(1, phase) for phase in Phase] == [5, 5, 5]
    counts, released = Counter(), []
    while action := policy.choose_action():
        counts[action.task] += action.kind == ActionKind.RUN
        if not policy.holds_micro_batch(action.task.micro_batch):
            released.append(action.task.micro_batch)
    assert list(counts.values()) == [1] * 15 and sorted(released) == micro_batches
    assert policy.is_finished and not any(policy.count_remaining_tasks(1, p) for p in Phase)


def run_claims(programs, queues, seed):
    """Return each (node, forward task) in order, with one message delivered between turns."""
    network = MemoryNetwork(len(programs), seed)
    hosts = []
    for node, factory in enumerate(network.factories):
        monitor = Monitor()
        peers = Peers(node, monitor)
        host = PolicyHost(peers, monitor, SimpleNamespace())
        host.get_time = lambda: 0.0
        peers.connect(factory)
        host.start_batch(lambda host, n=node: ClaimPolicy(programs[n], queues, n, host))
        hosts.append(host)
    started = []
    while not all(host.policy.is_finished for host in hosts):
        actions = [(node, host.choose_action()) for node, host in enumerate(hosts)]
        started += [(n, a.task.micro_batch) for n, a in actions if a and not a.task.phase]
        assert network.deliver_message() or any(action for _, action in actions)
    assert not network.deliver_message()
    return started


def test_claims_run_each_micro_batch_once_and_a_seed_repeats_their_order(tmp_path):
    job, cluster = build_tiny_job(tmp_path, global_batch_size=24), build_cluster(6)
    strategy = replace(find_plan(job, cluster, "data").plan.strategy, micro_batch_tokens=32)
    programs = simulate_plan(
        job, cluster, build_plan(job, cluster, strategy)
    ).assembly.node_programs
    queues = {
        node: sorted({action.task.micro_batch for action in program.actions})
        for node, program in enumerate(programs)
    }
    orders = [run_claims(programs, queues, seed) for seed in range(50)]
    assert all(sorted(number for _, number in order) == list(range(24)) for order in orders)
    assert len(set(map(tuple, orders))) > 25
    assert run_claims(programs, queues, 7) == orders[7]
