"""A submission without hashes, as the previous release made it, can be repeated with them."""

import os
from unittest.mock import Mock

import pytest

from soapstone.controller.commands.idempotency import check_repetition, hash_submission
from soapstone.data import dataset, fingerprints
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol.api import Specification, Submission
from soapstone.spec.errors import InputError
from tests.support.commands import write_job_file


def test_a_job_without_hashes_is_compared_by_versions(tmp_path, monkeypatch):
    monkeypatch.setattr(dataset, "FULL_SCAN_BYTES", 0)
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
    path = write_job_file(tmp_path)
    stored = resolve_job(path, ["data.full_hash=false"])
    submission_hash = hash_submission(Submission(Specification(stored), "key"))
    record = Mock(job_id="job", origin=None, submission_hash=submission_hash)
    check_repetition(Submission(Specification(resolve_job(path)), "key"), record, stored)
    os.utime(tmp_path / "tokens.bin", (1, 1))
    with pytest.raises(InputError, match="other files"):
        check_repetition(Submission(Specification(resolve_job(path)), "key"), record, stored)


@pytest.mark.parametrize("includes_plan", [True, False], ids=["present", "earlier release"])
def test_a_repetition_with_another_plan_table_is_refused(tmp_path, includes_plan):
    path = write_job_file(tmp_path)
    first, second = (
        Submission(Specification(resolve_job(path, [f"plan.stages={count}"])), "key")
        for count in (1, 2)
    )
    submission_hash = hash_submission(first, includes_plan=includes_plan)
    record = Mock(job_id="job", origin=None, submission_hash=submission_hash)
    check_repetition(first, record, first.specification.job)
    with pytest.raises(InputError, match=r"\[plan\]"):
        check_repetition(second, record, first.specification.job)
