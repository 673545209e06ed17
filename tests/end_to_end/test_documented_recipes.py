"""Every code block of docs/recipes.md runs as written, on tiny models and generated data.

A local directory shadows each hub id. `train` gets two one-core nodes instead of the whole machine.
"""

import json
import re
import shlex
from pathlib import Path

import pytest
import tomlkit

from soapstone.data.tokenize import tokenize_files
from tests.support.chats import build_messages, write_chat_tokenizer, write_records
from tests.support.checkpoints import write_constant_model
from tests.support.commands import read_json, read_steps, run_command, wait_until, write_job_file
from tests.support.jobs import build_tiny_job, generate_tokens
from tests.support.large_gradients import NON_FINITE_CONFIG, write_padded_job
from tests.support.local_clusters import start_local

DOCS_PATH = Path(__file__).parents[2] / "docs"
NODE_OPTIONS = ("--nodes", 2, "--cores-per-node", 1)
SMALL_CONFIG = {"num_hidden_layers": 1, "vocab_size": 280}


def read_blocks(page):
    """Return the (language, text) of the shell and TOML blocks of `page`, by section title."""
    _, *parts = re.split(r"^## (.*)", (DOCS_PATH / page).read_text(), flags=re.MULTILINE)
    sections = zip(parts[::2], parts[1::2], strict=True)
    blocks = {title: re.findall(r"```(sh|toml)\n(.*?)```", text, re.S) for title, text in sections}
    return {title: items for title, items in blocks.items() if items}


BLOCKS = read_blocks("recipes.md")


def run_blocks(title, job_id="", environment=None):
    """Run the commands of a section and return their outputs. Its TOML goes to job.toml."""
    outputs = []
    for language, text in BLOCKS[title]:
        if language == "toml":
            Path("job.toml").write_text(text)
            continue
        for line in text.replace("\\\n", "").replace("$job", job_id).splitlines():
            program, *arguments = shlex.split(line, comments=True)
            assert program == "soapstone"
            options = NODE_OPTIONS if arguments[0] == "train" else ()
            outputs.append(run_command(*arguments, *options, environment=environment).stdout)
    return outputs


def write_tokens(*names):
    for seed, name in enumerate(names):
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path("text.txt").write_bytes(bytes((97 + generate_tokens(5000, 26, seed)).tolist()))
        tokenize_files(["text.txt"], "bytes", name)


def write_first_job():
    """Write the job of docs/researcher.md, with a smaller model. Return it as a dict."""
    ((_, text),) = read_blocks("researcher.md")["2. Describe the job"]
    write_job_file(".", config=SMALL_CONFIG | {"max_position_embeddings": 128})
    Path("tokens.bin").unlink()
    write_tokens("tokens.bin")
    Path("job.toml").write_text(text)
    return tomlkit.loads(text).unwrap()


def write_hub_model(hub_id):
    job = build_tiny_job("base", config=SMALL_CONFIG | {"max_position_embeddings": 2048})
    write_chat_tokenizer(write_constant_model(job, Path(hub_id)))


@pytest.fixture(autouse=True)
def _enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")


def test_every_section_with_a_block_is_run_below():
    assert list(BLOCKS) == [
        *("Mixing corpora", "Fine-tuning on chats", "A longer context", "Evaluating"),
        *("Loss spikes", "A step that is not finite"),
    ]


def test_mixing_corpora():
    document = write_first_job()
    del document["data"]["paths"], document["steps"]
    ((_, text),) = BLOCKS["Mixing corpora"]
    mixture = tomlkit.loads(text).unwrap()
    for key, value in mixture.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    Path("job.toml").write_text(tomlkit.dumps(document))
    write_tokens("web/0.bin", "web/1.bin", "web-held-out.bin", "math/0.bin")
    result = run_command("plan", "job.toml", *NODE_OPTIONS, "--strategy", "data")
    assert re.search(r"source web: .* epochs.*source math: .* epochs", result.stdout, re.S)


def test_fine_tuning_on_chats():
    write_hub_model("HuggingFaceTB/SmolLM2-135M-Instruct")
    chats = [{"messages": build_messages(f"what is {n}?", "a red kite")} for n in range(32)]
    write_records("chats.jsonl", chats)
    run_blocks("Fine-tuning on chats")
    assert [row["masked_tokens"] > 0 for row in read_steps(Path("tuned"))] == [True, True]
    assert Path("tuned/model/chat_template.jinja").exists()


def test_a_longer_context_and_evaluating():
    write_first_job()
    run_command("train", "job.toml", "--output", "run1", *NODE_OPTIONS)
    run_blocks("A longer context")
    assert read_json(Path("long/model/config.json"))["max_position_embeddings"] == 512
    assert [row["learning_rate"] for row in read_steps(Path("long"))] == pytest.approx([3e-4] * 20)
    write_tokens("held-out.bin", "tokens/web/0.bin")
    write_hub_model("HuggingFaceTB/SmolLM2-135M")
    assert ["perplexity" in output for output in run_blocks("Evaluating")] == [True, True]


def test_loss_spikes(tmp_path):
    settings = {"config": SMALL_CONFIG, "checkpoint": {"keep_steps": [117]}}
    write_job_file(".", steps=10**6, training={"global_batch_size": 1}, **settings)
    with start_local(tmp_path / "cluster") as session:
        job_id = session.run("submit", "job.toml").strip()
        session.wait_for_step(job_id, 120)
        _, output = run_blocks("Loss spikes", job_id, session.environment)
        session.wait_for_step(output.strip(), 121)
        session.run("cancel", output.strip())
        rows = map(json.loads, session.run("logs", output.strip(), "--json").splitlines())
        assert [row["step"] for row in rows if row["loss"] is None] == [118, 119, 120]


def test_a_step_that_is_not_finite(tmp_path):
    write_padded_job(tmp_path, NON_FINITE_CONFIG)
    run_command("train", "job.toml", "--output", "run1", *NODE_OPTIONS, status=1)
    with start_local(tmp_path / "cluster") as session:
        job_id = session.run("submit", "job.toml", "--wait", status=1).strip()
        run_blocks("A step that is not finite", job_id, session.environment)
        wait_until(lambda: session.get_report("status", job_id)["state"] == "finished")
    assert [row["loss"] is None for row in read_steps(Path("run1"))] == [False, True, False, False]
