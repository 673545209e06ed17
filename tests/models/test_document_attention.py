"""With `data.document_attention`, a document trains as it would alone, under every plan."""

import msgspec
import numpy as np
import pytest
import torch

from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from tests.models.test_transformers_parity import LONG, NO_DROPOUT, create_pair
from tests.support import transformers_peer as peer
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import EOS_TOKEN_ID, build_tiny_job
from tests.support.token_files import freeze_paths, generate_documents, write_numpy


@pytest.mark.parametrize("family", ["gpt2", "mistral", "gemma3_text"])
def test_loss_and_gradient_are_those_of_each_document_alone(tmp_path, family):
    config = NO_DROPOUT if family == "gpt2" else {"pad_token_id": None}
    job, model = create_pair(tmp_path, family, config, document_attention=True, **LONG)
    losses = []
    for sample in peer.read_step_samples(job, 1):
        starts = np.flatnonzero(sample[:-2] == EOS_TOKEN_ID) + 1
        for document in np.split(np.stack([sample[:-1], sample[1:]]), starts, axis=1):
            inputs, targets = torch.from_numpy(document)
            logits = model(inputs[None]).logits[0]
            losses.append(torch.nn.functional.cross_entropy(logits, targets, reduction="none"))
    assert len(losses) > 3 * job.global_batch_size
    loss = torch.cat(losses).mean()
    loss.backward()
    gradient_norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    metrics, _ = ReferenceTrainer(job, thread_count=1).run_step(1)
    assert metrics.loss == pytest.approx(loss.item(), rel=1e-6)
    assert metrics.gradient_norm == pytest.approx(gradient_norm.item(), rel=1e-5)


@pytest.mark.parametrize("seed", range(9))
def test_random_plans_equal_the_reference(tmp_path, seed):
    job = build_tiny_job(
        tmp_path,
        ["gpt2", "mistral", "qwen3"][seed // 3],
        sequence_length=80,
        validation_token_count=300,
        last_step=2,
        global_batch_size=4,
        precision=["fp32", "bf16", "int8"][seed % 3],
        document_attention=True,
    )
    with use_one_cpu():
        results = run_engines(job, plan_job(job, build_cluster(3 + seed % 4), "random", seed))
    assert results == run_reference(job)


def test_document_packing_keeps_its_bits(tmp_path):
    job = build_tiny_job(tmp_path, "gpt2", packing="document", last_step=2)
    masked_job = msgspec.structs.replace(job, document_attention=True)
    assert run_reference(masked_job) == run_reference(job)


def test_documents_that_start_with_the_zero_padding_row_have_ordinary_gradients(tmp_path):
    documents = generate_documents(100)
    assert sum(len(document) == 1 for document in documents) > 5
    path = write_numpy(tmp_path / "tokens.npy", documents)
    job = build_tiny_job(
        tmp_path,
        config={"pad_token_id": EOS_TOKEN_ID, "num_hidden_layers": 12},
        data=freeze_paths(path, length=32, eos_token_id=EOS_TOKEN_ID, vocabulary_size=101),
        document_attention=True,
    )
    metrics, _ = ReferenceTrainer(job, thread_count=1).run_step(1)
    assert metrics.gradient_norm < 10
