"""In reduced precision, each matrix's gradient stays close to PyTorch's in jobs that are hard.

`python -m benchmarks.gradient_cases` has all families and cases.
"""

from statistics import median

import pytest

from tests.support.gradient_errors import convert_to_stored, measure_errors, resolve_case


def measure_last_errors(job, directory):
    *_, errors = measure_errors(job, directory)
    return list(errors.values())


@pytest.mark.parametrize(
    ("family", "case", "precision", "layer_count"),
    [
        ("olmo3", "padding", "int8", 6),
        ("qwen3", "padding", "int8", 2),
        ("llama", "few_targets", "int8", 1),
        ("llama", "mixture", "int8", 2),
        ("gpt_neox", "large_scores", "int8", 2),
        ("qwen2", "large_scores", "int8", 2),
        ("gpt2", "large_scores", "bf16", 2),
        ("gpt_neox", "large_logits", "int8", 1),
    ],
)
def test_only_a_stored_job_has_a_noisy_gradient(tmp_path, family, case, precision, layer_count):
    job = resolve_case(tmp_path, family, case, precision, layer_count, step_count=3)
    for errors in measure_errors(job, tmp_path):
        assert median(errors.values()) < 0.06
        assert max(errors.values()) < 0.2, errors
    assert max(measure_last_errors(convert_to_stored(job), tmp_path)) > 0.3
