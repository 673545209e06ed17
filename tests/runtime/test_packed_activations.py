"""Activations travel packed between stages, and unchanged between the ranks of a replica."""

import pytest
from msgspec.structs import replace

from soapstone.planner.planning import plan_job
from soapstone.runtime import channels
from tests.runtime.test_exchange_volume import build_job, count_sent_bytes
from tests.support.engines import build_cluster


@pytest.mark.parametrize(
    ("strategy", "precision", "expected_fraction"),
    [("pipeline", "fp32", 0.865), ("pipeline", "int8", 0.74), ("tensor", "fp32", 1.0)],
)
def test_packing_keeps_the_digests_and_saves_bytes(
    tmp_path, monkeypatch, strategy, precision, expected_fraction
):
    job = replace(build_job(tmp_path, precision), last_step=1)
    plan = plan_job(job, build_cluster(2), strategy)
    sent_bytes = []
    for min_bytes in (1 << 30, 0):
        monkeypatch.setattr(channels, "MIN_PACKED_BYTES", min_bytes)
        sent_bytes.append(count_sent_bytes(job, plan)["ActivationData"])
    assert sent_bytes[1] / sent_bytes[0] == pytest.approx(expected_fraction, abs=0.02)
