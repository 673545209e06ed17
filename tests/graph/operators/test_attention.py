"""Attention against float64 PyTorch, and its bits under every kind of cut."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
import torch

from soapstone.graph.encoding import BFLOAT16, decode_values
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision
from tests.support.attention import CASES, DROPOUT_CASE, Case
from tests.support.sharding import (
    encode,
    get_relative_error,
    hash_arrays,
    use_threads,
)


def round_arrays(arrays):
    return [decode_values(encode(array, BFLOAT16)) for array in arrays]


def compute_expected(case, kept=None, arrays=None):
    """Return `case.run(inputs=arrays)` in float64. `kept` is a (head, query, key) mask."""
    arrays = arrays or case.generate_inputs()
    *inputs, gradient = (torch.tensor(x, dtype=torch.float64) for x in arrays)
    query, key, value = (
        x.requires_grad_().unflatten(1, (-1, case.head_size)).transpose(0, 1) for x in inputs
    )
    key, value = (x.repeat_interleave(case.group_heads, 0) for x in (key, value))
    outputs = []
    for start, stop in pairwise(np.cumsum([0, *case.lengths])):
        distances = torch.arange(stop - start)[:, None] - torch.arange(stop - start)
        is_masked = (distances < 0) | (distances >= (case.window or stop))
        scores = query[:, start:stop] @ key[:, start:stop].mT * case.head_size**-0.5
        weights = scores.masked_fill(is_masked, -torch.inf).softmax(-1)
        if kept is not None:
            weights = weights * torch.tensor(kept) / (1 - case.dropout)
        outputs.append(weights @ value[:, start:stop])
    output = torch.cat(outputs, 1).transpose(0, 1).flatten(1)
    output.backward(gradient)
    return [output.detach().numpy(), *(x.grad.numpy() for x in inputs)]


@pytest.mark.parametrize("name", CASES)
def test_results_match_float64(name):
    for actual, expected in zip(CASES[name].run(), compute_expected(CASES[name]), strict=True):
        assert get_relative_error(actual, expected) < 5e-6


@pytest.mark.parametrize("name", CASES)
def test_bfloat16_results_match_float64_to_its_precision(name):
    case = replace(CASES[name], magnitude=1.0, precision=Precision.BFLOAT16)
    results = case.run()
    expected = compute_expected(case)
    assert get_relative_error(results[0], expected[0]) > 1e-4
    for actual, exact in zip(results, expected, strict=True):
        np.testing.assert_allclose(actual, exact, atol=0.01 * max(abs(exact).max(), 1e-3))


@pytest.mark.parametrize("name", CASES)
def test_int8_gradients_match_float64_and_the_output_is_that_of_bfloat16(name):
    case = replace(CASES[name], magnitude=1.0, precision=Precision.INT8)
    (output, *gradients), (_, *expected) = case.run(), compute_expected(case)
    np.testing.assert_array_equal(output, replace(case, precision=Precision.BFLOAT16).run()[0])
    for actual, exact in zip(gradients, expected, strict=True):
        # With a window of one key, two gradients are zero but for the rounding of their terms.
        assert np.linalg.norm(actual - exact) < 0.02 * np.linalg.norm(
            exact if exact.any() else output
        )


@pytest.mark.parametrize("case", [*CASES.values(), Case((150,), 2, 1, 7)], ids=[*CASES, "odd"])
def test_bfloat16_tensors_are_rounded_once_whatever_the_cuts(case):
    case = replace(case, precision=Precision.INT8)
    inputs = round_arrays(case.generate_inputs())
    output, _, _, value_gradient = round_arrays(case.run(inputs=inputs))
    narrow_case = replace(case, encoding=BFLOAT16)
    results = narrow_case.run(inputs=inputs)
    # The other two gradients depend on the rounded output.
    assert hash_arrays(results[::3]) == hash_arrays([output, value_gradient])
    for actual, wide in zip(results, case.run(inputs=inputs), strict=True):
        assert np.linalg.norm(actual - wide) < 0.02 * np.linalg.norm(
            inputs[3]
        ) + 0.02 * np.linalg.norm(wide)
    with use_threads(4):
        cut_results = narrow_case.run([50, 70], case.group_count * case.group_heads, inputs)
    assert hash_arrays(cut_results) == hash_arrays(results)


def generate_similar_inputs(case, spread=1 / 64):
    """Return inputs whose values differ from one another by about `spread` of their size."""
    inputs = case.generate_inputs()
    inputs[2] = inputs[2][:1] + spread * inputs[2][::-1]
    return round_arrays(inputs)


def measure_gradient_errors(case, inputs, kept=None):
    """Return the relative errors of the query's, the key's and the value's gradients."""
    pairs = zip(case.run(inputs=inputs), compute_expected(case, kept, inputs), strict=True)
    return [np.linalg.norm(actual - exact) / np.linalg.norm(exact) for actual, exact in pairs][1:]


@pytest.mark.parametrize("name", [name for name in CASES if name != "window_of_one"])
@pytest.mark.parametrize("spread", [1 / 64, 64])
def test_compensated_gradients_are_accurate_for_similar_and_for_distinct_values(name, spread):
    case = replace(CASES[name], magnitude=1.0).compensate()
    inputs = generate_similar_inputs(case, spread)
    assert max(measure_gradient_errors(case, inputs)) < 0.02
    if spread < 1:
        assert max(measure_gradient_errors(replace(case, is_compensated=False), inputs)) > 0.1


def test_a_large_first_value_does_not_coarsen_the_other_values():
    case = Case((200,), 1, 2, 32, window=20, magnitude=1.0).compensate()
    inputs = round_arrays(case.generate_inputs())
    expected = [array[40:] for array in case.run(inputs=inputs)]
    inputs[2][0] *= 64
    for actual, exact in zip(case.run(inputs=inputs), expected, strict=True):
        assert np.linalg.norm(actual[40:] - exact) < 0.01 * np.linalg.norm(exact)


def test_centered_values_pass_the_dropout_mask():
    case = Case((150,), 1, 2, 150, dropout=0.25, magnitude=1.0).compensate()
    errors = measure_gradient_errors(case, generate_similar_inputs(case), read_dropout_mask(case))
    assert max(errors) < 0.02


@pytest.mark.parametrize("is_compensated", [False, True])
def test_int8_query_gradients_do_not_depend_on_later_tokens(is_compensated):
    case = Case((200,), 1, 2, 32, precision=Precision.INT8)
    case = case.compensate() if is_compensated else case
    inputs = generate_similar_inputs(case, 1.0) if is_compensated else case.generate_inputs()
    expected = [array[:100] for array in case.run(inputs=inputs)[:2]]
    for array in inputs:
        array[100:] *= 100
    assert hash_arrays(array[:100] for array in case.run(inputs=inputs)[:2]) == hash_arrays(
        expected
    )


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("is_compensated", [False, True])
def test_int8_does_not_hide_an_output_gradient_that_is_not_finite(value, is_compensated):
    case = Case((100,), 1, 1, 16, precision=Precision.INT8)
    case = case.compensate() if is_compensated else case
    inputs = case.generate_inputs()
    inputs[3][70, 3] = value
    for gradient in case.run(inputs=inputs)[1:]:
        assert np.isnan(gradient[70]).all()


def test_scores_beyond_the_range_of_exp_are_stable():
    case = Case((200,), 1, 2, 64, magnitude=20.0)
    for actual, expected in zip(case.run(), compute_expected(case), strict=True):
        assert get_relative_error(actual, expected) < 2e-4


def test_long_sample_matches_float64_in_its_last_row():
    case = Case((16_500,), 1, 1, 16)
    query, key, value, gradient = (x.astype(np.float64) for x in case.generate_inputs())
    with use_threads(2):
        output, query_gradient, _, _ = case.run()
    weights = np.exp(key @ query[-1] / 4)
    weights /= weights.sum()
    score_gradients = weights * ((value - weights @ value) @ gradient[-1])
    np.testing.assert_allclose(output[-1], weights @ value, atol=5e-7)
    np.testing.assert_allclose(query_gradient[-1], score_gradients @ key / 4, atol=5e-7)


@pytest.mark.parametrize("case", [*CASES.values(), DROPOUT_CASE], ids=[*CASES, "dropout"])
@pytest.mark.parametrize("precision", [*Precision, "compensated"])
def test_bits_do_not_depend_on_cuts_or_threads(case, precision):
    case = case.compensate() if precision == "compensated" else replace(case, precision=precision)
    expected = hash_arrays(case.run())
    row_count = sum(case.lengths)
    generator = np.random.default_rng(0)
    for degree in range(1, case.group_count * case.group_heads + 1):
        token_cuts = sorted(generator.choice(row_count, degree % 5, replace=False).tolist())
        with use_threads(1 + degree % 4):
            assert hash_arrays(case.run(token_cuts, degree)) == expected, (token_cuts, degree)
    assert hash_arrays(case.run(range(8, row_count, 8))) == expected
    with use_threads(16):
        assert hash_arrays(case.run()) == expected


def test_sample_does_not_depend_on_its_neighbors():
    packed = Case((37, 200, 50), 2, 2, 16, window=90)
    inputs = [array[37:237] for array in packed.generate_inputs()]
    alone = replace(packed, lengths=(200,)).run(inputs=inputs)
    assert hash_arrays(alone) == hash_arrays(array[37:237] for array in packed.run())


def read_dropout_mask(case, seed=3):
    """Return the (head, query, key) mask of kept weights, by attending to one-hot values."""
    query, key, _, gradient = case.generate_inputs()
    identity = np.eye(case.head_size, dtype=np.float32)
    output = case.run(inputs=[query, key, identity, gradient], seed=seed)[0]
    return output.reshape(case.head_size, -1, case.head_size).transpose(1, 0, 2) > 0


@pytest.mark.parametrize(
    ("precision", "tolerance"), [(Precision.FLOAT32, 5e-6), (Precision.INT8, 0.05)]
)
def test_dropout_applies_one_mask_in_both_directions(precision, tolerance):
    case = Case((150,), 1, 2, 150, dropout=0.25, precision=precision)
    kept = read_dropout_mask(case)
    for actual, expected in zip(case.run(), compute_expected(case, kept), strict=True):
        assert get_relative_error(actual, expected) < tolerance


def test_dropout_masks_are_independent_and_have_the_right_rate():
    case = Case((150,), 1, 2, 150, dropout=0.25)
    kept = read_dropout_mask(case)
    is_causal = np.tri(150, dtype=bool)
    assert kept[:, is_causal].mean() == pytest.approx(0.75, abs=0.01)
    other_seed = read_dropout_mask(case, seed=4)[0]
    for other in (kept[1], other_seed, np.roll(kept[0], -1, 0), np.roll(kept[0], 1, 1)):
        assert (kept[0] & other)[is_causal].mean() == pytest.approx(0.75**2, abs=0.02)


def test_validation_has_no_dropout():
    expected = replace(DROPOUT_CASE, dropout=0.0).run()[0]
    np.testing.assert_array_equal(DROPOUT_CASE.run(mode=Mode.VALIDATION)[0], expected)


def test_nan_key_reaches_the_output():
    case = Case((100,), 1, 1, 16)
    inputs = case.generate_inputs()
    inputs[1][70, 3] = np.nan
    output = case.run(inputs=inputs)[0]
    assert np.isnan(output[70:]).all() and np.isfinite(output[:70]).all()


def test_largest_head_size_fits_the_scratch_memory():
    case = Case((300,), 1, 2, 1600)
    with use_threads(2):
        for actual, expected in zip(case.run(), compute_expected(case), strict=True):
            assert get_relative_error(actual, expected) < 1e-5
    with pytest.raises(ValueError, match="head_size=1602 exceeds"):
        Case((3,), 1, 1, 1602).run()
