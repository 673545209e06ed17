"""The example jobs for planning without the hardware are accepted as they are."""

from pathlib import Path

import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph

EXAMPLES = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize("name", ["llama_30b", "qwen3_30b_a3b"])
def test_a_model_of_30b_parameters_has_a_few_thousand_chunks(name):
    """Plans and commits grow with the chunks, which must not follow the 18,432 expert matrices."""
    graph = build_graph(resolve_job(EXAMPLES / name / "job.toml"))
    assert graph.parameter_count > 30e9
    assert len(graph.parameters) < 600
    assert len(graph.chunks) < 8192
