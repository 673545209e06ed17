"""Checkpoints whose values cannot be trained as stored are refused."""

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from soapstone.jobs.backup import read_backup
from soapstone.models import weights as weights_module
from soapstone.models.build import build_graph
from soapstone.optimizer.state import ChunkState
from soapstone.spec.errors import InputError
from tests.support.checkpoints import write_constant_backup, write_constant_model
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model


@pytest.fixture(autouse=True, params=[1 << 30, 0], ids=["at-submission", "at-loading"])
def use_small_blocks(monkeypatch, request):
    monkeypatch.setattr(weights_module, "_MAX_SCANNED_BYTES", request.param)
    monkeypatch.setattr(weights_module, "BLOCK_BYTES", 2000)


def load_state(job):
    graph = build_graph(job)
    states = {
        chunk.number: ChunkState(*np.zeros((3, chunk.region.element_count), np.float32))
        for chunk in graph.chunks
    }
    weights_module.load_initial_state(job, graph, states)


@pytest.mark.parametrize("name", ["norm", "embed_tokens", "layers.0.mlp.down_proj"])
@pytest.mark.parametrize(("dtype", "value"), [("f4", np.nan), ("f2", -np.inf), ("f8", 1e39)])
def test_non_finite_weights_are_refused(tmp_path, name, dtype, value):
    job = build_tiny_job(tmp_path)
    path = write_constant_model(job, tmp_path / "model") / "model.safetensors"
    tensors = {key: tensor.astype(dtype) for key, tensor in load_file(path).items()}
    tensors[f"model.{name}.weight"].flat[-1] = value
    save_file(tensors, path)
    with pytest.raises(InputError, match=rf"model\.{name}\.weight\[.* is non-finite"):
        load_state(replace(job, model=read_model(init_from=str(path.parent))))


def test_non_finite_moments_are_refused(tmp_path):
    job = build_tiny_job(tmp_path)
    directory = write_constant_backup(job, tmp_path / "backup", moment=np.inf)
    with pytest.raises(InputError, match=r"first_moment/model\.safetensors: .* = inf"):
        load_state(replace(job, initial_state=read_backup(directory).state))


def test_a_tied_head_that_differs_in_its_last_row_is_refused(tmp_path):
    directory = write_constant_model(build_tiny_job(tmp_path, "qwen2"), tmp_path / "model")
    tensors = load_file(directory / "model.safetensors")
    tensors["lm_head.weight"] = tensors["model.embed_tokens.weight"].copy()
    tensors["lm_head.weight"][-1, -1] = 1
    save_file(tensors, directory / "model.safetensors")
    with pytest.raises(InputError, match=r"in row 100, .* tie_word_embeddings"):
        read_model(init_from=str(directory))
