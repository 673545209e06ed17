"""The rowwise operators against PyTorch in float64, and their bits under every cut."""

import numpy as np
import pytest
import torch
from torch.nn import functional

from soapstone.graph.dimension import build_dimension
from soapstone.graph.operators.add import Add
from soapstone.graph.operators.bias import Bias
from soapstone.graph.operators.dropout import Dropout
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.spec.mode import Mode
from tests.support.rowwise import (
    CASE_NAMES,
    DROPOUT_PROBABILITY,
    EPSILON,
    FUNCTIONS,
    PADDING_INDEX,
    TOKEN_BLOCK,
    build_case,
    run_case,
)
from tests.support.sharding import use_threads

TORCH_FUNCTIONS = {
    "silu": functional.silu,
    "gelu": functional.gelu,
    "gelu_tanh": lambda x: functional.gelu(x, approximate="tanh"),
    "relu": functional.relu,
}


def compute_expected_output(name, batch, first, *others):
    if name in FUNCTIONS:
        return TORCH_FUNCTIONS[name](first)
    if name.startswith("gated_"):
        return TORCH_FUNCTIONS[name.removeprefix("gated_")](first) * others[0]
    if name == "add":
        return first + others[0]
    if name == "inputs":
        return functional.embedding(torch.from_numpy(batch.inputs), first, PADDING_INDEX)
    if name == "positions":
        return functional.embedding(torch.from_numpy(batch.positions), first)
    vectors = [parameter[:, 0] for parameter in others]
    if name == "bias":
        return first + vectors[0]
    normalize = functional.rms_norm if name == "rms_norm" else functional.layer_norm
    return normalize(first, first.shape[1:], *vectors, eps=EPSILON)


def compute_expected_arrays(name, case):
    operator = case.operator
    operands = {
        key: torch.tensor(case.values[key], dtype=torch.float64, requires_grad=True)
        for key in (*operator.inputs, *operator.parameters)
    }
    output = compute_expected_output(name, case.batch, *operands.values())
    output.backward(torch.tensor(case.values[operator.output.gradient], dtype=torch.float64))
    expected = {operator.output: output.detach().numpy()}
    expected |= {tensor.gradient: operands[tensor].grad.numpy() for tensor in operator.inputs}
    scale = 2.0**FIXED_POINT_BITS
    return expected | {key: operands[key].grad.numpy() * scale for key in operator.parameters}


def assert_matches_float64(name, case, tolerance=1e-6):
    result = run_case(case)
    expected = compute_expected_arrays(name, case)
    assert not result.overflow
    assert result.arrays.keys() == expected.keys()
    for key, array in expected.items():
        absolute = tolerance * np.abs(array).max()
        np.testing.assert_allclose(result.arrays[key], array, 0, absolute, err_msg=key.name)


@pytest.mark.parametrize("feature_count", [7, 64, 333, 9000])
@pytest.mark.parametrize("name", [name for name in CASE_NAMES if name != "dropout"])
def test_values_and_gradients_match_float64(name, feature_count):
    assert_matches_float64(name, build_case(name, feature_count, lengths=(70, 1, 9)))


@pytest.mark.parametrize("name", FUNCTIONS)
def test_activations_are_finite_for_large_inputs(name):
    case = build_case(name, 16, lengths=(1,))
    magnitudes = [0.0, 1e-30, 10.0, 87.0, 89.0, 200.0, 1e4, 1e9]
    case.values[case.operator.inputs[0]][0] = [*magnitudes, *(-value for value in magnitudes)]
    result = run_case(case)
    expected = compute_expected_arrays(name, case)
    for key, array in expected.items():
        np.testing.assert_allclose(result.arrays[key], array, rtol=1e-6, atol=1e-12)


def test_layer_norm_is_accurate_for_a_large_mean():
    case = build_case("layer_norm")
    case.values[case.operator.inputs[0]] += 1000.0
    assert_matches_float64("layer_norm", case, tolerance=1e-4)


@pytest.mark.parametrize("name", ["rms_norm", "layer_norm"])
def test_norms_handle_rows_of_zeros(name):
    case = build_case(name)
    case.values[case.operator.inputs[0]][::2] = 0.0
    assert_matches_float64(name, case)


@pytest.mark.parametrize("name", CASE_NAMES)
def test_bits_do_not_depend_on_the_cut(name):
    case = build_case(name)
    for array in case.values.values():
        array[::3, ::5] = -0.0
        array[1::3, ::7] = -1e-40
    expected = run_case(case).get_bytes()
    for token_degree, degree in [(2, 1), (1, 2), (3, 3), (20, 5)]:
        degrees = (degree,) * len(case.operator.dimensions)
        assert run_case(case, token_degree, degrees).get_bytes() == expected


@pytest.mark.parametrize("name", CASE_NAMES)
def test_bits_do_not_depend_on_the_thread_count(name):
    case = build_case(name, 1000)
    results = []
    for thread_count in (1, 2, 3, 7):
        with use_threads(thread_count):
            results.append(run_case(case).get_bytes())
    assert all(result == results[0] for result in results)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e12])
@pytest.mark.parametrize("name", ["bias", "rms_norm", "layer_norm", "inputs", "positions"])
def test_invalid_parameter_gradients_are_flagged(name, value):
    case = build_case(name)
    row = np.flatnonzero(case.batch.inputs != PADDING_INDEX)[-1]
    case.values[case.operator.output.gradient][row, -1] = value
    assert run_case(case).overflow
    assert run_case(case, 3, (2,) * len(case.operator.dimensions)).overflow


@pytest.mark.parametrize("name", ["bias", "positions"])
def test_limit_applies_to_a_whole_token_block(name):
    case = build_case(name)
    case.values[case.operator.output.gradient][:] = 1.0
    case.block_limit = TOKEN_BLOCK * 2.0**FIXED_POINT_BITS
    assert run_case(case).overflow
    case.block_limit *= 1.001
    assert not run_case(case).overflow


@pytest.mark.parametrize("name", [*FUNCTIONS, "rms_norm", "layer_norm"])
def test_nan_input_reaches_the_output(name):
    case = build_case(name)
    case.values[case.operator.inputs[0]][5, 9] = np.nan
    output = run_case(case).arrays[case.operator.output]
    assert np.isnan(output[5, 9])
    assert np.isfinite(np.delete(output, 5, axis=0)).all()


def compute_dropout_mask(case):
    return run_case(case).arrays[case.operator.output] != 0


def test_dropout_scales_values_and_gradients_with_one_mask():
    case = build_case("dropout")
    (source,) = case.operator.inputs
    output = case.operator.output
    result = run_case(case)
    mask = compute_dropout_mask(case)
    assert mask.mean() == pytest.approx(1 - DROPOUT_PROBABILITY, abs=0.007)
    scale = np.float32(1 / (1 - DROPOUT_PROBABILITY))
    for read, write in [(source, output), (output.gradient, source.gradient)]:
        expected = np.where(mask, case.values[read] * scale, np.float32(0))
        assert result.arrays[write].tobytes() == expected.tobytes()


@pytest.mark.parametrize("part", ["seed", "name", "epochs", "sample_indices", "positions"])
def test_dropout_masks_are_independent_for_each_part_of_the_key(part):
    case = build_case("dropout")
    mask = compute_dropout_mask(case)
    if part == "seed":
        case.seed += 1
    elif part == "name":
        case.operator.name += "2"
    else:
        getattr(case.batch, part)[:] += 1
    assert abs(np.corrcoef(mask.ravel(), compute_dropout_mask(case).ravel())[0, 1]) < 0.016


def test_dropout_mask_does_not_depend_on_the_other_samples():
    short, long = (build_case("dropout", lengths=(length, 50)) for length in (3, 70))
    assert np.array_equal(compute_dropout_mask(short)[3:], compute_dropout_mask(long)[70:])


def test_dropout_is_the_identity_in_validation():
    case = build_case("dropout")
    case.mode = Mode.VALIDATION
    output = run_case(case).arrays[case.operator.output]
    assert np.array_equal(output, case.values[case.operator.inputs[0]])


def test_invalid_declarations_are_refused():
    narrow, wide = (Tensor(f"t{size}", build_dimension("d", size, 64)) for size in (8, 9))
    with pytest.raises(ValueError, match="t9 has 9 features, t8 has 8"):
        Add("add", narrow, wide)
    with pytest.raises(ValueError, match="matrix, expected a vector"):
        Bias("bias", narrow, Parameter("weight", narrow.features, wide.features, 0.0, 0.0))
    with pytest.raises(ValueError, match=r"probability=1\.0"):
        Dropout("dropout", narrow, 1.0)
