"""Which jobs and steps `verify` of a successor recomputes."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from soapstone.cli import recomputation
from soapstone.protocol.identity import replace_timeline
from soapstone.protocol.record import InheritedSuspicion

SEALED_ID = "job-0123456789ab"
SUCCESSOR_ID = replace_timeline(SEALED_ID, 1 << 40)


@pytest.mark.parametrize(
    ("suspect_id", "steps", "expected"),
    [
        (SEALED_ID, (None, None), [(SEALED_ID, 1, 7), (SUCCESSOR_ID, None, None)]),
        (SEALED_ID, (1, 7), [(SEALED_ID, 1, 7)]),
        (SEALED_ID, (9, None), [(SUCCESSOR_ID, 9, None)]),
        ("job-ba9876543210", (None, None), [(SUCCESSOR_ID, None, None)]),
    ],
)
def test_the_suspect_steps_of_the_sealed_job_are_verified_first(
    monkeypatch, suspect_id, steps, expected
):
    suspicion = InheritedSuspicion(suspect_id, (1, 7), False)
    status = Mock(job_id=SUCCESSOR_ID, start_step=7, step=20, inherited_suspicion=suspicion)
    result = Mock(is_active=False, error=None, first_step=1, matched_step=20, last_step=20)
    client = Mock()
    client.get_status.return_value = status
    client.verify_job.return_value = Mock(wrong_step=None, recomputation=result)
    opened = nullcontext((client, SUCCESSOR_ID, None))
    monkeypatch.setattr(recomputation, "_open_computing_job", lambda *_: opened)
    recomputation.run_verify(SUCCESSOR_ID, *steps)
    assert [call.args for call in client.verify_job.call_args_list] == expected
