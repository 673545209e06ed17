import time
from collections import Counter
from itertools import chain
from random import Random

import pytest
from msgspec.structs import replace

from soapstone.planner.planning import build_plan, plan_job
from soapstone.program.policies.claims import Claim
from soapstone.runtime.policy_host import PolicyHost
from tests.support.adaptation import simulate_dispatch
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


def test_every_micro_batch_is_given_once_whatever_the_speeds():
    for random in map(Random, range(300)):
        counts = [random.randint(1, 9) for _ in range(random.randint(1, 8))]
        previous = {node: random.expovariate(1) for node in range(random.randint(0, 8))}
        _, taken = simulate_dispatch(counts, lambda _, r=random: r.lognormvariate(0, 2), previous)
        assert sorted(chain(*taken.values())) == list(range(sum(counts)))


def test_equal_nodes_keep_their_scheduled_micro_batches():
    end, taken = simulate_dispatch([4] * 3, lambda _: 1.0, dict.fromkeys(range(3), 1.0))
    assert (end, taken) == (4, {0: [0, 1, 2, 3], 1: [4, 5, 6, 7], 2: [8, 9, 10, 11]})


def test_a_node_that_has_just_slowed_is_relieved_within_the_step():
    previous = dict.fromkeys(range(32), 1.0)
    end, taken = simulate_dispatch([16] * 32, lambda node: 3.0 if node == 7 else 1.0, previous)
    assert (end, len(taken[7])) == (17, 5)


@pytest.mark.parametrize(
    "stage_options",
    [
        {},
        {"defer_weight_gradients": True},
        {"resident_weights": False},
        {"resident_weights": False, "resident_accumulators": False},
    ],
)
@pytest.mark.parametrize(("topology", "packing"), [("direct", "document"), ("ring", "concatenate")])
def test_reassigned_micro_batches_equal_the_reference(
    tmp_path, monkeypatch, stage_options, topology, packing
):
    job = build_tiny_job(
        tmp_path, "gpt2", packing=packing, global_batch_size=18, validation_token_count=300
    )
    cluster = build_cluster(3)
    strategy = plan_job(job, cluster, "data").strategy
    stage = replace(strategy.stages[0], **stage_options)
    strategy = replace(strategy, stages=(stage,), gradient_exchange=topology, micro_batch_tokens=32)
    plan = replace(build_plan(job, cluster, strategy), may_reassign=True)
    send_message, claim_counts = PolicyHost.send_message, Counter()

    def claim_as_slow_node(host, receiver, message):
        """Node 1 reports that it is slow, and the others that they are fast."""
        if isinstance(message, Claim):
            claim_counts[node := host._peers.node] += 1
            time.sleep(0.05 if node == 1 else 0)
            message = Claim(1e6 if node == 1 else 1e-3)
        send_message(host, receiver, message)

    monkeypatch.setattr(PolicyHost, "send_message", claim_as_slow_node)
    assert run_engines(job, plan) == run_reference(job)
    assert claim_counts[1] < plan.schedule.routes[0].count(1) * job.last_step
    assert claim_counts[1] >= job.last_step
