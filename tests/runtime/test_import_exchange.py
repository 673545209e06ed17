"""The nodes of a plan read each byte of a checkpoint once between them."""

from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, closing
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.models import weights as weights_module
from soapstone.models.build import build_graph
from soapstone.models.export import write_model
from soapstone.models.tensor_file import FileTensor
from soapstone.models.weights import load_initial_state
from soapstone.planner.planning import plan_job
from soapstone.runtime import worker
from soapstone.runtime.engine import Engine
from soapstone.runtime.owned_state import OwnedState
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import InitialState
from tests.support.engines import build_cluster
from tests.support.jobs import build_tiny_job
from tests.support.mesh import create_mesh_factories
from tests.support.models import read_model


def write_random_model(job, directory):
    """Return the files of a new checkpoint, and the values of each chunk."""
    graph = build_graph(job)
    generator = np.random.default_rng(list(directory.name.encode()))
    arrays = [generator.random(chunk.region.element_count, np.float32) for chunk in graph.chunks]
    write_model(job, graph, lambda chunk: arrays[chunk.number], directory)
    return read_model(init_from=str(directory)).weights, arrays


def start_engines(stack, job, plan):
    return [
        stack.enter_context(closing(Engine(job, plan, index, factory)))
        for index, factory in enumerate(create_mesh_factories(len(plan.nodes)))
    ]


def build_case(directory, family, config):
    """Return a job, and a plan in which consecutive chunks have different owners."""
    job = build_tiny_job(directory, family, config=config)
    owners = tuple((1, chunk.number % 5) for chunk in build_graph(job).chunks)
    return job, replace(plan_job(job, build_cluster(5), "data"), owners=owners)


@pytest.mark.parametrize(
    ("family", "config", "part_count"),
    [
        ("gpt2", {"n_layer": 1}, 3),
        ("gpt_neox", {"num_hidden_layers": 1}, 1),
        ("qwen3", {"num_hidden_layers": 1, "hidden_size": 2}, 1),  # Fewer rows than owners.
        ("mixtral", {"num_hidden_layers": 1}, 3),  # An expert has several chunks.
        ("olmoe", {"num_hidden_layers": 1, "num_experts": 50}, 1),  # A chunk has several experts.
    ],
)
def test_each_element_is_read_once(tmp_path, monkeypatch, family, config, part_count):
    job, plan = build_case(tmp_path, family, config)
    parts = [write_random_model(job, tmp_path / str(index)) for index in range(part_count)]
    job = replace(job, model=replace(job.model, weights=parts[0][0]))
    if part_count > 1:
        job = replace(job, initial_state=InitialState(*(files for files, _ in parts), digest=""))
    read_rows = FileTensor.read_rows
    element_counts = []

    def count_rows(tensor, start, stop):
        rows = read_rows(tensor, start, stop)
        element_counts.append(rows.size)
        return rows

    monkeypatch.setattr(FileTensor, "read_rows", count_rows)
    monkeypatch.setattr(weights_module, "BLOCK_BYTES", 2000)

    def load_and_check(engine):
        checksum = load_initial_state(
            job, engine.graph, engine.state.chunks, engine.import_exchange
        )
        for number, state in engine.state.chunks.items():
            for actual, (_, expected) in zip(state, parts, strict=False):
                np.testing.assert_array_equal(actual, expected[number])
        weights_module.verify_initial_state(engine.state.chunks, checksum)
        for state in engine.state.chunks.values():
            state.weights.view(np.uint32)[-1] ^= 1
            with pytest.raises(CorruptionError, match="the initial state"):
                weights_module.verify_initial_state(engine.state.chunks, checksum)
            state.weights.view(np.uint32)[-1] ^= 1

    with ThreadPoolExecutor(len(plan.nodes)) as threads, ExitStack() as stack:
        engines = start_engines(stack, job, plan)
        for future in as_completed(threads.submit(load_and_check, engine) for engine in engines):
            future.result()
    assert sum(element_counts) == part_count * build_graph(job).parameter_count


def test_a_worker_detects_a_flip_in_imported_weights_before_their_hash(tmp_path, monkeypatch):
    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 1})
    files, _ = write_random_model(job, tmp_path / "model")
    job = replace(job, model=replace(job.model, weights=files))
    compute_digest = OwnedState.compute_digest

    def flip_and_hash(state, step):
        next(iter(state.chunks.values())).weights.view(np.uint32)[0] ^= 1
        return compute_digest(state, step)

    monkeypatch.setattr(OwnedState, "compute_digest", flip_and_hash)
    link = SimpleNamespace(start=SimpleNamespace(step=0, source=None))
    with ExitStack() as stack, pytest.raises(CorruptionError, match="the initial state"):
        (engine,) = start_engines(stack, job, plan_job(job, build_cluster(1), "data"))
        worker._Worker(link, None, None)._load_state(job, engine)


def test_a_lost_peer_ends_the_wait_for_its_pieces(tmp_path):
    job, plan = build_case(tmp_path, "llama", {"num_hidden_layers": 1})
    files, _ = write_random_model(job, tmp_path / "model")
    job = replace(job, model=replace(job.model, weights=files))
    with ExitStack() as stack:
        engine, *others = start_engines(stack, job, plan)
        for other in others:
            other.close()
        with pytest.raises(ConnectionError):
            load_initial_state(job, engine.graph, engine.state.chunks, engine.import_exchange)
