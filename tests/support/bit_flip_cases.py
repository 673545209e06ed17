"""Tiny jobs in whose engines a failpoint flips one bit."""

import random
import threading

from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.planner.planning import plan_job
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import build_cluster
from tests.support.jobs import build_tiny_job


def flip_once(name, kind=None, *, seed=0, bit=None, **conditions):
    """Flip a bit when the failpoint `name` first has `conditions`."""
    generator = random.Random(seed)
    lock = threading.Lock()

    def handle_failpoint(**values):
        arrays = values["memory"][kind] if kind else values["arrays"]
        is_selected = all(values[key] == value for key, value in conditions.items())
        if is_selected and arrays and lock.acquire(blocking=False):
            flip_random_bit(arrays, generator, bit)

    set_failpoint(name, handle_failpoint)


def build_case(directory, strategy="data", precision="fp32", node_count=3, **strategy_changes):
    job = build_tiny_job(
        directory,
        config={"num_hidden_layers": 1},
        last_step=2,
        precision=precision,
        validation_token_count=200,
        validate_every=2,
    )
    plan = plan_job(job, build_cluster(node_count), strategy)
    return job, replace(plan, strategy=replace(plan.strategy, **strategy_changes))
