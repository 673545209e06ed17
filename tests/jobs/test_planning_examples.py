"""The example jobs for planning without the hardware are accepted as they are."""

from pathlib import Path

import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph
from soapstone.planner.problem import Problem
from soapstone.spec.cluster_file import read_cluster

EXAMPLES = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize("name", ["llama_30b", "qwen3_30b_a3b"])
def test_a_model_of_30b_parameters_has_a_few_thousand_chunks(name):
    """Plans and commits grow with the chunks, which must not follow the 18,432 expert matrices."""
    graph = build_graph(resolve_job(EXAMPLES / name / "job.toml"))
    assert graph.parameter_count > 30e9
    assert len(graph.parameters) < 600
    assert len(graph.chunks) < 8192


def test_the_short_steps_of_int8_get_a_redo_log():
    """Full state would write the drives 0.7 times a day in float32, and over twice in int8."""
    cluster = read_cluster(EXAMPLES / "cluster_480_zen5.toml")
    path = EXAMPLES / "qwen3_30b_a3b/job.toml"
    exact, rounded = (
        Problem(resolve_job(path, [f'training.precision="{precision}"']), cluster)
        for precision in ("fp32", "int8")
    )
    assert exact.snapshot_interval == 1 < rounded.snapshot_interval
