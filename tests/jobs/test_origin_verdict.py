"""A repeated `train` reads the verdict on the step that it has started from."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.cli import origin
from soapstone.client import ClusterUnavailableError
from soapstone.spec.errors import InputError, InputWarning
from soapstone.spec.job import Ancestor, InitialState
from tests.simulation.training import build_job


def check_verdict(monkeypatch, result):
    client = Mock(**{"get_status.side_effect": [result]})
    monkeypatch.setattr(origin, "open_job", lambda *_: nullcontext((client, "job-1")))
    state = InitialState((), (), (), "0", ancestors=(Ancestor("job-1", 5, 1.0),))
    job = replace(build_job(start_step=5), initial_state=state)
    origin.OriginOptions("job-1", None, None, None).check_verdict(job)


def test_only_a_wrong_step_of_the_same_job_is_refused(monkeypatch):
    with pytest.raises(InputError, match="first wrong step is step 5"):
        check_verdict(monkeypatch, Mock(wrong_step=5, submitted_at=1.0))
    check_verdict(monkeypatch, Mock(wrong_step=6, submitted_at=1.0))
    check_verdict(monkeypatch, Mock(wrong_step=5, submitted_at=2.0))


def test_a_deleted_or_unreachable_origin_stops_nothing(monkeypatch):
    check_verdict(monkeypatch, InputError("no such job"))
    with pytest.warns(InputWarning, match="without the verdicts"):
        check_verdict(monkeypatch, ClusterUnavailableError("no answer"))
