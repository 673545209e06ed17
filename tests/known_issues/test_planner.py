"""Open bugs of the planner."""

import pytest

from soapstone.planner import planning
from soapstone.spec.errors import InputError
from tests.support.planning import describe_cluster, describe_job


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="estimates are quadratic in a sample's loss tiles"
)
def test_a_sample_of_millions_of_tokens_is_refused_without_estimates(monkeypatch):
    def fail_enumeration(problem):
        raise AssertionError("strategies are estimated for a sample that fits no node")

    monkeypatch.setattr(planning, "Enumerator", fail_enumeration)
    with pytest.raises(InputError, match="does not fit"):
        planning.check_fit(describe_job(sequence_length=1 << 24), describe_cluster(4))
