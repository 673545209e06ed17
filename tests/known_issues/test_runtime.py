"""Open bugs of workers."""

from contextlib import suppress

import pytest

from soapstone.runtime.integrity import recomputation
from soapstone.spec.errors import CorruptionError
from tests.support.bit_flip_cases import build_case, flip_once
from tests.support.engines import run_engines, run_reference


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a second computation shows one wrong result"
)
def test_one_wrong_result_outside_the_recomputed_slices_changes_no_step(tmp_path, monkeypatch):
    monkeypatch.setattr(recomputation, "TIME_FRACTION", 0.0)
    job, plan = build_case(tmp_path, node_count=1)
    flip_once("pass.computed", bit=20)
    with suppress(CorruptionError):
        assert run_engines(job, plan) == run_reference(job)
