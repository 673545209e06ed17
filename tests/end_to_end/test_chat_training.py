"""Fine-tuning on chats with new tokens equals Transformers, and `eval` gives the logged loss."""

import json
from pathlib import Path

import pytest
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from soapstone.spec.mode import Mode
from tests.support.chats import build_messages, write_chat_tokenizer, write_records
from tests.support.commands import (
    check_equals_reference,
    get_refusal,
    read_steps,
    run_command,
    run_reference,
    write_job_file,
)
from tests.support.jobs import TINY_CONFIGS
from tests.support.transformers_peer import create_peer_model

OLD_SIZE = 270
STEP_COUNT = 10


def compute_peer_losses(job):
    """Train the checkpoint, extended by mean rows, on the job's samples and labels."""
    model = AutoModelForCausalLM.from_pretrained("base")
    model.resize_token_embeddings(job.data.vocabulary_size, mean_resizing=False)
    with torch.no_grad():
        for module in (model.get_input_embeddings(), model.get_output_embeddings()):
            module.weight[OLD_SIZE:] = module.weight[:OLD_SIZE].mean(0)
    settings = job.optimizer
    optimizer = torch.optim.AdamW(
        model.parameters(), settings.learning_rate, settings.betas, settings.epsilon, weight_decay=0
    )
    reader = JobReader(job, Mode.TRAINING)
    for step in range(1, STEP_COUNT + 1):
        losses = []
        for sample in reader.read_samples(SampleSchedule(job).get_step(step)):
            tokens = torch.from_numpy(sample.tokens)
            logits = model(tokens[None, :-1]).logits[0]
            all_losses = torch.nn.functional.cross_entropy(logits, tokens[1:], reduction="none")
            losses.append(all_losses[torch.from_numpy(sample.token_mask[1:])])
        loss = torch.cat(losses).mean()
        optimizer.zero_grad()
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), settings.max_gradient_norm)
        optimizer.step()
        yield loss.item()


def test_chat_fine_tuning(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    config = TINY_CONFIGS["llama"] | {"vocab_size": OLD_SIZE, "eos_token_id": 1}
    create_peer_model(Path("base"), config).save_pretrained("base")
    tokenizer = AutoTokenizer.from_pretrained(write_chat_tokenizer("tokenizer"))
    chats = [build_messages(f"red {n}", "kite " * (n % 4), "x" * n, "red") for n in range(40)]
    write_records("chats.jsonl", [{"messages": messages} for messages in chats])
    run_command("tokenize", "chats.jsonl", "--chat", "--tokenizer=tokenizer", "--output=chats.bin")
    path = write_job_file(
        tmp_path,
        config=config,
        steps=STEP_COUNT,
        model={"init_from": "base", "tokenizer": "tokenizer", "overrides": {"vocab_size": 280}},
        data={"paths": ["chats.bin"], "validation_paths": ["chats.bin"], "packing": "document"},
        optimizer={"weight_decay": 0.0, "schedule": "constant"},
    )
    path.write_text(path.read_text().replace('config = "config.json"\n', ""))
    assert len(tokenizer) > OLD_SIZE
    create_peer_model(Path("wrong"), config).save_pretrained("wrong")
    Path("wrong/config.json").write_text(json.dumps(config | {"vocab_size": 280}))
    with pytest.raises(InputError, match=r"model\.overrides\.vocab_size adds tokens"):
        resolve_job(path, ["model.overrides=", "model.init_from=wrong"])

    run_command("train", path, "--output=output", "--nodes=3", "--cores-per-node=1")
    check_equals_reference(Path("output"), run_reference(path))
    steps = read_steps("output")
    assert all(0 < step["target_tokens"] < step["masked_tokens"] for step in steps)
    expected = list(compute_peer_losses(resolve_job(path)))
    assert [step["loss"] for step in steps] == pytest.approx(expected, rel=1e-5)
    stop_ids = AutoModelForCausalLM.from_pretrained("output/model").generation_config.eos_token_id
    assert stop_ids == tokenizer.convert_tokens_to_ids(["</s>", "<|end|>"])

    def evaluate_loss(*arguments):
        return json.loads(run_command("eval", *arguments, "--json").stdout)["loss"]

    validation_loss = steps[-1]["validation_loss"]
    assert evaluate_loss("output", "--data", "chats.bin") == validation_loss
    layout = ("--packing=document", "--sequence-length=32")
    loss = evaluate_loss("output/model", *layout, "--data", "chats.bin", "chats.bin")
    assert loss == pytest.approx(validation_loss, rel=1e-6)
    assert "needs a job" in get_refusal("eval", "output/model", "--data=chats.bin", "--step=3")
