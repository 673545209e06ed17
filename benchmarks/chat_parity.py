"""Fine-tune an instruction model on generated chats, and compare it with Transformers.

python -m benchmarks.chat_parity [--model HuggingFaceTB/SmolLM2-135M-Instruct]

It fails unless the ids and labels are equal, the losses agree within 1e-5, and the export answers
and stops. The peer's labels come from the lengths of rendered prefixes, which suits ChatML.
"""

import argparse
import json
import random
import tempfile
from pathlib import Path

import numpy as np
import tomlkit
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from tests.support.commands import run_command

IGNORED_LABEL = -100
OPTIMIZER = {
    "learning_rate": 2e-5,
    "betas": [0.9, 0.95],
    "epsilon": 1e-8,
    "weight_decay": 0.0,
    "max_gradient_norm": 1.0,
    "schedule": "constant",
    "warmup_steps": 0,
}
CAPITALS = {"Peru": "Lima", "Norway": "Oslo", "Japan": "Tokyo (東京)", "Colombia": "Bogotá"}


def generate_chat(generator: random.Random) -> list[dict[str, str]]:
    """Return one to three exchanges, sometimes after a system prompt."""
    turns = [("system", "Answer in one sentence.")] * generator.randrange(2)
    for _ in range(generator.randint(1, 3)):
        country, capital = generator.choice(list(CAPITALS.items()))
        left, right = generator.sample(range(100), 2)
        exchanges = [
            (f"What is the capital of {country}?", f"The capital of {country} is {capital}."),
            (f"Add {left} and {right}.\n", f"{left} + {right} = {left + right}"),
        ]
        turns += zip(("user", "assistant"), generator.choice(exchanges), strict=True)
    return [{"role": role, "content": content} for role, content in turns]


def label_chat(tokenizer, chat: list[dict[str, str]]) -> tuple[list[int], list[int]]:
    """Return Transformers' ids, and labels for each answer with its end-of-turn token."""
    ids = tokenizer.apply_chat_template(chat)["input_ids"]
    labels = [IGNORED_LABEL] * len(ids)
    for index, message in enumerate(chat):
        if message["role"] == "assistant":
            prompt = tokenizer.apply_chat_template(chat[:index], add_generation_prompt=True)
            start = len(prompt["input_ids"])
            stop = ids.index(tokenizer.eos_token_id, start) + 1
            labels[start:stop] = ids[start:stop]
    return ids, labels


def train_model(directory: Path, name: str, chats: list) -> list[dict]:
    """Run `tokenize --chat` and `reference`, and return the lines of `steps.jsonl`."""
    text_path = directory / "chats.jsonl"
    text_path.write_text("".join(json.dumps({"messages": chat}) + "\n" for chat in chats))
    run_command(
        "tokenize", "--chat", text_path, "--tokenizer", name, "--output", directory / "c.bin"
    )
    job = {
        "seed": 1,
        "steps": 10,
        "model": {"init_from": name},
        "data": {"paths": ["c.bin"], "sequence_length": 256, "packing": "document"},
        "training": {"global_batch_size": 4},
        "optimizer": OPTIMIZER,
    }
    (directory / "job.toml").write_text(tomlkit.dumps(job))
    run_command("reference", directory / "job.toml", "--output", directory / "run")
    return list(map(json.loads, (directory / "run/steps.jsonl").read_text().splitlines()))


def compare_losses(name: str, steps: list[dict], labelled: list) -> float:
    """Train the peer on the samples of `steps`, and return the largest absolute difference."""
    model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    settings = [OPTIMIZER[key] for key in ("learning_rate", "betas", "epsilon", "weight_decay")]
    optimizer = torch.optim.AdamW(model.parameters(), *settings)
    errors = []
    for step in steps:
        ids, labels = zip(*(torch.tensor(labelled[i]) for _, i in step["samples"]), strict=True)
        pad_sequences = torch.nn.utils.rnn.pad_sequence
        labels = pad_sequences(labels, True, IGNORED_LABEL)
        output = model(pad_sequences(ids, True), labels=labels)
        loss = output.loss
        is_target = labels[:, 1:] != IGNORED_LABEL
        logits = output.logits.detach()[:, :-1][is_target].double()
        precise_loss = torch.nn.functional.cross_entropy(logits, labels[:, 1:][is_target]).item()
        optimizer.zero_grad()
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), OPTIMIZER["max_gradient_norm"])
        optimizer.step()
        errors.append(abs(step["loss"] - loss.item()))
        print(
            f"step {step['step']}: loss {step['loss']:.7f}, difference {errors[-1]:.1e}, relative "
            f"{errors[-1] / loss.item():.1e}; with the peer's softmax in float64, relative "
            f"{abs(step['loss'] / precise_loss - 1):.1e}"
        )
    return max(errors)


def check_answer(directory: Path) -> None:
    """Ask the exported model a question that it was not trained on."""
    tokenizer = AutoTokenizer.from_pretrained(directory)
    chat = [{"role": "user", "content": "What is the capital of France?"}]
    prompt = tokenizer.apply_chat_template(chat, add_generation_prompt=True, return_tensors="pt")
    output = AutoModelForCausalLM.from_pretrained(directory).generate(**prompt, max_new_tokens=50)
    answer = tokenizer.decode(output[0, prompt["input_ids"].shape[1] :])
    print(f"the export answers {answer!r}")
    assert "Paris" in answer and answer.endswith(tokenizer.eos_token)


def main() -> None:
    """Run the three checks."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    name = parser.parse_args().model
    chats = [generate_chat(random.Random(seed)) for seed in range(200)]
    tokenizer = AutoTokenizer.from_pretrained(name)
    labelled = [label_chat(tokenizer, chat) for chat in chats]
    ids, labels = np.concatenate(labelled, axis=1)
    with tempfile.TemporaryDirectory() as temporary:
        directory = Path(temporary)
        steps = train_model(directory, name, chats)
        assert np.array_equal(np.fromfile(directory / "c.bin", np.uint16), ids)
        assert np.array_equal(np.fromfile(directory / "c.bin.loss", bool), labels != IGNORED_LABEL)
        print(f"{len(ids):,} ids and labels of {len(chats)} chats are equal")
        max_error = compare_losses(name, steps, labelled)
        check_answer(directory / "run/model")
    assert max_error < 1e-5


if __name__ == "__main__":
    main()
