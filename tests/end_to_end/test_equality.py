"""Over 600 steps at learning rate 3e-3, every digest equals the reference's.

The cases cover each family, node count, strategy, thread count and target at least once.
`benchmarks/equality_matrix.py` runs the whole matrix.
"""

import pytest

from tests.support.equality import Case, check_case, prepare_family

CASES = [
    Case("llama", 8, "pipeline", 1),
    Case("mistral", 5, "data", 1),
    Case("qwen2", 3, "tensor", 1, is_avx2=True),
    Case("gpt2", 2, "fsdp", 3),
    Case("qwen2", 2, "search", 2),
    Case("qwen3_moe", 2, "pipeline", 1, is_avx2=True),
    Case("mistral", 3, "tensor", 1, is_avx2=True, precision="int8"),
]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_every_digest_equals_the_reference(tmp_path, case):
    check_case(case, prepare_family(tmp_path, case.family, case.precision), tmp_path / "output")
