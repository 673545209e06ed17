"""The norms of each layer, against NumPy and under plans."""

import math

import numpy as np
import pytest

from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


def test_norms_are_those_of_the_gradient_and_of_the_weights_before_the_update(tmp_path):
    trainer = ReferenceTrainer(build_tiny_job(tmp_path, config={"num_hidden_layers": 11}), 1)
    weights = [state.weights.copy() for state in trainer.states]
    metrics, _ = trainer.run_step(1)

    def compute_norm(arrays, prefix):
        chunks = [c for c in trainer.graph.chunks if c.parameter.name.startswith(f"{prefix}.")]
        return np.linalg.norm(np.concatenate([arrays[c.number] for c in chunks], dtype=np.float64))

    prefixes = {name: [name] for name in ("embedding", "final_norm", "head")}
    prefixes["layers"] = [f"layers.{index}" for index in range(11)]
    statistics = dict(metrics.statistics)
    assert statistics == {
        f"{kind}/{part}": pytest.approx([compute_norm(arrays, item) for item in items], rel=1e-12)
        for kind, arrays in (("gradient_norm", trainer.gradients), ("weight_norm", weights))
        for part, items in prefixes.items()
    }
    norms = [norm for part in prefixes for norm in statistics[f"gradient_norm/{part}"]]
    assert math.hypot(*norms) == pytest.approx(metrics.gradient_norm, rel=1e-12)


def test_the_first_and_every_tenth_step_log_the_same_norms_under_a_plan(tmp_path):
    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 1}, last_step=11)
    results = run_engines(job, plan_job(job, build_cluster(2), "pipeline"))
    assert results == run_reference(job)
    assert [metrics.step for metrics, _ in results if metrics.statistics] == [1, 10]
