"""Sparse models whose routers send every token to the same experts."""

import numpy as np

from soapstone.models.build import build_graph
from soapstone.models.export import write_model
from soapstone.models.weights import load_initial_weights


def write_collapsed_model(job, directory):
    """Write the initial model of `job` with routers of zeros, which select the first experts."""
    graph = build_graph(job)
    arrays = {c.number: np.zeros(c.region.element_count, np.float32) for c in graph.chunks}
    drawn = [c.number for c in graph.chunks if not c.parameter.name.endswith("router.weight")]
    load_initial_weights(job, graph, {number: arrays[number] for number in drawn})
    write_model(job, graph, lambda chunk: arrays[chunk.number], directory)
