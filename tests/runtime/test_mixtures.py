"""Engines equal the reference on weighted sources, through phases that change the batch size."""

import pytest
from msgspec.structs import replace

from soapstone.data.sources import get_mixture
from soapstone.planner.planning import plan_job
from soapstone.spec.job import Mixture, MixturePhase
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


@pytest.mark.parametrize("strategy", ["data", "pipeline"])
def test_phases_give_the_digests_of_the_reference(tmp_path, strategy):
    job = build_tiny_job(tmp_path, packing="document", config={"attention_dropout": 0.1})
    sources = tuple(replace(get_mixture(job).sources[0], name=name) for name in ("web", "math"))
    phases = MixturePhase(1, 3, (0.7, 0.3)), MixturePhase(3, 13, (0.3, 0.7))
    job = replace(job, mixture=Mixture(sources, phases))
    assert run_engines(job, plan_job(job, build_cluster(2), strategy)) == run_reference(job)
