"""A flipped bit in guarded memory raises CorruptionError, or changes no result."""

import random
import threading

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.planner.planning import plan_job
from soapstone.spec.errors import CorruptionError
from tests.runtime.test_random_strategies import draw_case
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job

EXPONENT_BIT = 30
STEP_FAILPOINTS = ("engine.before_passes", "engine.after_passes", "engine.before_update")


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


@pytest.mark.parametrize("bit", [0, EXPONENT_BIT])
@pytest.mark.parametrize("kind", ["weights", "first_moment", "second_moment"])
@pytest.mark.parametrize("name", ["engine.started", "engine.after_update", *STEP_FAILPOINTS])
def test_flip_in_an_owned_state_is_detected(tmp_path, name, kind, bit):
    flip_once(name, kind, bit=bit)
    with pytest.raises(CorruptionError, match=rf"the {kind.replace('_', ' ')} of chunk \d+"):
        run_engines(*build_case(tmp_path, node_count=1))


def test_flip_in_a_mean_gradient_is_detected(tmp_path):
    flip_once("engine.before_update", "mean_gradient")
    with pytest.raises(CorruptionError, match="the mean gradient of chunk"):
        run_engines(*build_case(tmp_path))


def test_flip_in_owned_weights_during_the_last_validation_is_detected(tmp_path):
    flip_once("engine.validating", "weights", bit=0)
    with pytest.raises(CorruptionError, match="the weights of chunk"):
        run_engines(*build_case(tmp_path, node_count=1))


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize(("strategy", "kind"), [("data", "resident"), ("fsdp", "gathered")])
@pytest.mark.parametrize("step", [1, 2])
def test_flip_in_a_copy_of_weights_is_detected(tmp_path, step, strategy, kind, precision):
    flip_once(f"weights.{kind}", bit=0, step=step)
    with pytest.raises(CorruptionError, match=f"a {kind} copy of"):
        run_engines(*build_case(tmp_path, strategy, precision))


def test_flip_in_rounded_weights_before_their_frame_is_hashed_is_detected(tmp_path):
    flip_once("weights.rounded")
    with pytest.raises(CorruptionError, match="a resident copy of"):
        run_engines(*build_case(tmp_path, precision="bf16"))


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("engine.before_passes", {"kind": "resident_accumulator"}),
        ("engine.after_update", {"kind": "owned_accumulator", "bit": 63}),
        ("gradient.sending", {}),
        ("gradient.received", {"is_relayed": True}),
        ("gradient.received", {"is_relayed": False}),
        ("gradient.summed", {}),
    ],
)
def test_flip_in_a_gradient_sum_is_detected(tmp_path, name, options, is_packed):
    if is_packed and name in ("gradient.sending", "gradient.received"):
        lock = threading.Lock()

        def flip_first_byte(arrays, **values):
            """Other bytes may be padding."""
            if options.items() <= values.items() and lock.acquire(blocking=False):
                arrays[0][0] ^= 1

        set_failpoint(name, flip_first_byte)
    else:
        flip_once(name, **options)
    with pytest.raises(CorruptionError, match="gradient"):
        run_engines(*build_case(tmp_path, gradient_exchange="ring", pack_gradients=is_packed))


def test_overflow_from_changed_weights_does_not_count(tmp_path):
    def overwrite_weights(memory, node, **_):
        for weights in memory["weights"] if node == 0 else ():
            weights.fill(np.inf)

    set_failpoint("engine.started", overwrite_weights)
    with pytest.raises(CorruptionError, match="the weights of chunk"):
        run_engines(*build_case(tmp_path))


@pytest.mark.parametrize("seed", range(8))
def test_no_flip_changes_a_result_of_a_random_strategy(tmp_path, seed):
    generator = random.Random(seed)
    kind = generator.choice(["resident_weights", "resident_accumulator", "message_buffer"])
    flip_once(generator.choice(STEP_FAILPOINTS), kind, seed=seed, step=2)
    job, plan = draw_case(tmp_path, seed)
    try:
        results = run_engines(job, plan)
    except (CorruptionError, ConnectionError):  # The sender of a corrupt frame is disconnected.
        return
    assert results == run_reference(job)
