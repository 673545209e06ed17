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


@pytest.mark.parametrize(
    ("precision", "batch_size", "expected"),
    [("fp32", 4096, 1), ("int8", 4096, 4), ("int8", 2048, 8)],
)
def test_shorter_steps_get_a_longer_redo_log(precision, batch_size, expected):
    """Each shorter interval would write the drives more than once a day."""
    cluster = read_cluster(EXAMPLES / "cluster_480_zen5.toml")
    settings = [f'training.precision="{precision}"', f"training.global_batch_size={batch_size}"]
    job = resolve_job(EXAMPLES / "qwen3_30b_a3b/job.toml", settings)
    assert Problem(job, cluster).snapshot_interval == expected
