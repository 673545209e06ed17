"""A flipped bit in guarded memory raises CorruptionError, or changes no result."""

import itertools
import random
import threading

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.reader import SampleReader, SegmentCache
from soapstone.failpoints import set_failpoint
from soapstone.graph.operators import rotary
from soapstone.graph.operators.rotary import list_rotary_tables
from soapstone.kernels.threadpool import pool
from soapstone.kernels.workspace import reserve_workspace
from soapstone.spec.errors import CorruptionError
from soapstone.spec.plan import Phase
from tests.support.bit_flip_cases import build_case, flip_once
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import run_engines, run_reference
from tests.support.jobs import build_tiny_job
from tests.support.random_cases import draw_case

EXPONENT_BIT = 30
STEP_FAILPOINTS = ("engine.before_passes", "engine.after_passes", "engine.before_update")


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


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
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


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("name", "kind", "message"),
    [
        ("engine.after_passes", "prepared_weights", "a quantized copy of"),
        ("engine.after_passes", "multipliers", "a copy of the row multipliers"),
        ("engine.before_passes", "owned_multipliers", "multipliers"),
        ("engine.after_passes", "owned_multipliers", "the row multipliers of chunk"),
        ("multipliers.received", None, "a copy of the row multipliers"),
        ("engine.before_passes", "whole_accumulator", "gradient"),
        ("engine.after_update", "owned_accumulator", "gradient"),
        ("engine.after_update", "second_moment", "second moment|multipliers"),
    ],
)
def test_flip_in_the_memory_of_an_int8_job_is_detected(tmp_path, name, kind, message, seed):
    flip_once(name, kind, seed=seed, bit=(0, EXPONENT_BIT)[seed])
    with pytest.raises(CorruptionError, match=message):
        run_engines(*build_case(tmp_path, precision="int8"))


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_flip_in_looked_up_rows_before_their_frame_is_hashed_is_detected(tmp_path, precision):
    flip_once("rows.read")
    with pytest.raises(CorruptionError, match="a resident copy of embedding"):
        run_engines(*build_case(tmp_path, precision=precision))


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_flip_in_packed_weights_is_detected(tmp_path, precision):
    """Bit 0 of a segment's second byte is in the quotient of its first weight."""

    def flip_first_weight(arrays, **_):
        arrays[0][1] ^= 1

    set_failpoint("weights.packed", flip_first_weight)
    with pytest.raises(CorruptionError, match=r"a resident copy of|packed weights"):
        run_engines(*build_case(tmp_path, precision=precision))


def test_flip_in_the_weights_that_differences_apply_to_is_detected(tmp_path):
    def flip_signs(memory, step, **_):
        for weights in memory["resident_weights"] if step == 1 else ():
            if weights.dtype == np.uint16:
                weights ^= 0x8000

    set_failpoint("engine.before_update", flip_signs)
    with pytest.raises(CorruptionError, match="a resident copy of"):
        run_engines(*build_case(tmp_path, precision="int8"))


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_flip_in_a_row_of_an_embedding_accumulator_is_detected_when_the_row_is_used(
    tmp_path, precision
):
    def flip_rows(memory, step, **_):
        for matrix in memory["row_accumulator"] if step == 1 else ():
            matrix[:, 0] ^= 1

    job, plan = build_case(tmp_path, "pipeline", precision, node_count=2)
    set_failpoint("engine.before_passes", flip_rows)
    with pytest.raises(CorruptionError, match="the accumulated gradient of embedding"):
        run_engines(job, replace(plan, owners=((len(plan.list_owners()), 1),)))


@pytest.mark.parametrize("name", ["gradient.summed", "gradient.sending"])
def test_flip_in_an_int32_sum_is_detected(tmp_path, name):
    def flip_sign(arrays, **_):
        if arrays[0].dtype == np.int32 and lock.acquire(blocking=False):
            arrays[0][0, 0] ^= np.int32(-(2**31))

    lock = threading.Lock()
    set_failpoint(name, flip_sign)
    with pytest.raises(CorruptionError, match="the accumulated gradient"):
        run_engines(*build_case(tmp_path, precision="int8", pack_gradients=False))


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("engine.before_passes", {"kind": "whole_accumulator"}),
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
            """Flip a bit of the first byte, because later bytes may be padding."""
            if options.items() <= values.items() and lock.acquire(blocking=False):
                arrays[0][0] ^= 1

        set_failpoint(name, flip_first_byte)
    elif name in ("gradient.sending", "gradient.received"):
        flip_once(name, is_packed=False, **options)  # Embedding rows are packed in any plan.
    else:
        flip_once(name, **options)
    with pytest.raises(CorruptionError, match="gradient"):
        run_engines(*build_case(tmp_path, gradient_exchange="ring", pack_gradients=is_packed))


@pytest.mark.parametrize("bit", [0, EXPONENT_BIT])
@pytest.mark.parametrize("phase", list(Phase))
def test_flip_in_an_activation_is_detected(tmp_path, phase, bit):
    flip_once("pass.starting", bit=bit, phase=phase)
    with pytest.raises(CorruptionError, match="an activation"):
        run_engines(*build_case(tmp_path, node_count=1))


@pytest.mark.parametrize("seed", range(12))
def test_flip_before_a_random_pass_of_a_random_strategy_is_detected(tmp_path, seed):
    generator = random.Random(seed)
    pass_indices = itertools.count(-generator.randrange(60))

    def flip_read(arrays, **_):
        if arrays and next(pass_indices) == 0:
            flip_random_bit(arrays, generator)

    set_failpoint("pass.starting", flip_read)
    with pytest.raises(CorruptionError, match="an activation"):
        run_engines(*draw_case(tmp_path, seed))


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
@pytest.mark.parametrize("strategy", ["pipeline", "tensor"])
@pytest.mark.parametrize("name", ["activation.sending", "activation.received"])
def test_flip_in_a_transferred_activation_is_detected(tmp_path, name, strategy, precision):
    flip_once(name, bit=0)
    with pytest.raises(CorruptionError, match="an activation"):
        run_engines(*build_case(tmp_path, strategy, precision, node_count=2))


@pytest.mark.parametrize("field", ["inputs", "targets", "positions"])
def test_flip_in_a_micro_batch_is_detected(tmp_path, field):
    def flip_token(batch):
        getattr(batch, field)[1] ^= 1

    set_failpoint("micro_batch.read", flip_token)
    with pytest.raises(CorruptionError, match="the tokens of a micro-batch"):
        run_engines(*build_case(tmp_path))


def test_flip_in_a_sample_before_its_micro_batch_is_built_is_detected(tmp_path):
    flip_once("samples.read", bit=0)
    with pytest.raises(CorruptionError, match="the tokens of a sample"):
        run_engines(*build_case(tmp_path, node_count=1))


def test_flip_in_a_rotary_table_is_detected(tmp_path):
    def flip_table(index, engine, step):
        (table,) = list_rotary_tables(engine.graph.operators)
        if step == 2:
            flip_random_bit([table.get_values()], random.Random(0), bit=0)

    with pytest.raises(CorruptionError, match="a rotary table"):
        run_engines(*build_case(tmp_path, node_count=1), before_step=flip_table)


@pytest.mark.parametrize("flipped_index", [0, 1])
def test_flip_in_a_rotary_table_before_its_hash_is_detected(tmp_path, monkeypatch, flipped_index):
    compute_table = rotary._compute_table
    indices = itertools.count()

    def compute_and_flip(table):
        values = compute_table(table)
        if next(indices) == flipped_index:
            flip_random_bit([values], random.Random(0), bit=0)
        return values

    case = build_case(tmp_path, node_count=1)
    rotary._load_table.cache_clear()
    monkeypatch.setattr(rotary, "_compute_table", compute_and_flip)
    with pytest.raises(CorruptionError, match="a rotary table"):
        run_engines(*case)


@pytest.mark.parametrize("row", [0, 1])
def test_flip_in_cached_document_boundaries_is_detected(tmp_path, row):
    class FlippingCache(SegmentCache):
        def get_table(self, key, read_table):
            table = read_table()
            table[row, 1] ^= 64
            return table

    reader = SampleReader(build_tiny_job(tmp_path, packing="document").data, FlippingCache())
    with pytest.raises(CorruptionError, match="document boundaries"):
        reader.read_tokens(0)


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
def test_no_packed_operand_rests_in_memory_between_passes(tmp_path, precision):
    """Kernels pack their operands into the threads' scratch memory, or int8's workspace."""
    overwritten_pools = set()

    def overwrite_scratch(**_):
        reserve_workspace(0).fill(0xFF)
        for item in pool.list_pools():
            item._scratch_memory.fill(0xFF)
            overwritten_pools.add(item)

    job, plan = build_case(tmp_path, precision=precision, node_count=1)
    expected = run_reference(job)
    set_failpoint("pass.starting", overwrite_scratch)
    assert run_engines(job, plan) == expected and overwritten_pools


def test_overflow_from_changed_weights_does_not_count(tmp_path):
    def overwrite_weights(memory, node, **_):
        for weights in memory["weights"] if node == 0 else ():
            weights.fill(np.inf)

    set_failpoint("engine.started", overwrite_weights)
    with pytest.raises(CorruptionError, match="the weights of chunk"):
        run_engines(*build_case(tmp_path))


@pytest.mark.parametrize("seed", range(10))
def test_no_flip_changes_a_result_of_a_random_strategy(tmp_path, seed):
    generator = random.Random(seed)
    kind = generator.choice(["resident_weights", "resident_accumulator", "message_buffer"])
    kind = ["row_accumulator", "previous_weights"][seed - 8] if seed >= 8 else kind
    flip_once(generator.choice(STEP_FAILPOINTS), kind, seed=seed, step=2)
    job, plan = draw_case(tmp_path, seed)
    try:
        results = run_engines(job, plan)
    except (CorruptionError, ConnectionError):  # The sender of a corrupt frame is disconnected.
        return
    assert results == run_reference(job)


def test_the_checks_of_an_interrupted_batch_pass_only_after_a_reset(tmp_path):
    engines = []
    phases = []

    def interrupt_batch(phase, **_):
        phases.append(phase)
        if phases.count(Phase.WEIGHT_GRADIENT) == 2:  # The first has added to an accumulator.
            raise InterruptedError

    set_failpoint("pass.starting", interrupt_batch)
    with pytest.raises(InterruptedError):
        case = build_case(tmp_path, node_count=1)
        run_engines(*case, before_step=lambda _, engine, step: engines.append(engine))
    messages = []
    for check in engines[0].checks:
        try:
            check.verify_batch()
        except CorruptionError as error:
            messages.append(str(error))
        check.reset()
        check.verify_batch()
    assert [message.split(" of ")[0] for message in messages] == ["the accumulated gradient"]
