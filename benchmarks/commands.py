"""Times the commands that users call, on small inputs and on ones ten times the usual size.

    mkdir /tmp/old && git archive $(cat benchmarks/BASELINE) src | tar -x -C /tmp/old
    python -m benchmarks.commands /tmp/inputs --sources /tmp/old/src src [--only REGEX]

The sources run alternately. Inputs are generated once and kept; all cases need 60 GB of disk.
It stops if any `train` differs from the reference.
"""

import argparse
import functools
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path
from statistics import median

from tokenizers import Tokenizer

from benchmarks import command_inputs as inputs
from benchmarks.cluster_commands import time_cluster_commands
from benchmarks.command_workspace import Timing, Timings, Workspace, time_call
from benchmarks.tokenize_formats import FORMATS, write_part
from soapstone.atomic_files import sync_path
from tests.support.commands import (
    kill_member,
    read_json,
    read_steps,
    wait_until_ended,
)

EXAMPLES = Path(__file__).parents[1] / "examples"
LLAMA_135M = json.loads((Path(__file__).parent / "models/llama_135m.json").read_text())
GPT2_1B = {"model_type": "gpt2", "n_embd": 1792, "n_layer": 24, "n_head": 28}
QWEN2_14B = {
    "model_type": "qwen2",
    "vocab_size": 152064,
    "hidden_size": 5120,
    "intermediate_size": 13824,
    "num_hidden_layers": 48,
    "num_attention_heads": 40,
    "num_key_value_heads": 8,
}


def time_start(workspace: Workspace) -> Timings:
    """Time the help text, and a one-step job with compiled kernels."""
    yield "--help", workspace.run_command("--help")
    for command in ("train", "reference"):
        output = workspace.outputs / command
        arguments = (command, workspace.get_tiny_job(), "--output", output)
        for _ in range(1 if output.exists() else 2):
            shutil.rmtree(output, ignore_errors=True)
            timing = workspace.run_command(*arguments)
        yield command, timing
    workspace.check_digests(workspace.outputs / "train", workspace.get_tiny_job())


def time_plan(workspace: Workspace, config: dict, node_count: int, batch_size: int) -> Timings:
    """Time the search for a cluster file."""
    job = workspace.get_input(f"plan{node_count}.toml", inputs.write_job, config, 2048, batch_size)
    cluster = workspace.get_input(f"cluster{node_count}.toml", inputs.write_cluster, node_count)

    yield "", workspace.run_command("plan", job, "--cluster", cluster, "--without-data")


def time_corpus(workspace: Workspace, file_count: int, packing: str) -> Timings:
    """Time `plan` for a tiny model, most of which is opening the corpus."""
    name = f"{packing}{file_count}"
    workspace.get_input(name, inputs.write_corpus, file_count, packing == "document")
    data = {"paths": [f"{name}/*.bin"], "packing": packing}
    job = workspace.get_input(f"{name}.toml", inputs.write_job, inputs.TINY_CONFIG, 2048, **data)
    yield "", workspace.run_command("plan", job, "--strategy", "data")


def time_tokenize(workspace: Workspace, tokenizer: str, megabytes: int) -> Timings:
    """Time the tokenization of JSON Lines."""
    text = workspace.get_input(f"text{megabytes}.jsonl", inputs.write_json_lines, megabytes * 10**6)
    name = "bytes" if tokenizer == "bytes" else workspace.get_input("bpe", inputs.write_tokenizer)
    output = workspace.outputs / "tokens.bin"
    yield "", workspace.run_command("tokenize", text, "--tokenizer", name, "--output", output)
    output.unlink()
    if tokenizer != "bytes":
        yield "(library)", time_tokenizer_library(Path(name), inputs.read_documents(text))


def time_tokenizer_library(directory: Path, documents: list[str]) -> Timing:
    """Return the time of the tokenizer alone, on documents in memory."""
    tokenizer = Tokenizer.from_file(str(directory / "tokenizer.json"))

    def encode_documents() -> None:
        for start in range(0, len(documents), 10_000):
            tokenizer.encode_batch_fast(documents[start : start + 10_000])

    return time_call(encode_documents)


def time_formats(workspace: Workspace, megabytes: int) -> Timings:
    """Time each format with the tokenizer `bytes`, which leaves reading as the limit."""
    text = workspace.get_input(f"text{megabytes}.jsonl", inputs.write_json_lines, megabytes * 10**6)
    documents, output = inputs.read_documents(text), workspace.outputs / "shards"
    for suffix in FORMATS:
        path = workspace.get_input(f"text{megabytes}.{suffix}", write_part, documents, suffix)
        options = ("--tokenizer", "bytes", "--output", f"{output}/")
        yield suffix, workspace.run_command("tokenize", path, *options)
        shutil.rmtree(output)


def time_chats(workspace: Workspace, megabytes: int, reply_count: int) -> Timings:
    """Time `tokenize --chat` on chats of `reply_count` replies, and the library on their texts."""
    name = f"chats{megabytes}-{reply_count}.jsonl"
    chats = workspace.get_input(name, inputs.write_chats, megabytes * 10**6, reply_count)
    tokenizer = workspace.get_input("bpe", inputs.write_tokenizer)
    options = ("--chat", "--tokenizer", tokenizer, "--output", workspace.outputs / "chats.bin")
    yield "", workspace.run_command("tokenize", chats, *options)
    records = map(json.loads, chats.read_bytes().splitlines())
    texts = ["".join(message["content"] for message in item["messages"]) for item in records]
    yield "(library)", time_tokenizer_library(tokenizer, texts)


def time_evaluation(workspace: Workspace, sample_count: int) -> Timings:
    """Time `eval` of a 135M model on samples of 512 tokens."""
    job = workspace.get_input("llama.toml", inputs.write_job, LLAMA_135M)
    checkpoint = workspace.get_input("llama", functools.partial(inputs.write_checkpoint, job))
    data = ("--data", job.with_name("tokens.bin"), "--dtype", "uint16", "--sequence-length", 512)
    yield "", workspace.run_command("eval", checkpoint, *data, "--samples", sample_count)


def time_example_plan(workspace: Workspace, job_name: str, cluster_name: str) -> Timings:
    """Time the search for files of examples/."""
    job, cluster = EXAMPLES / job_name / "job.toml", EXAMPLES / f"cluster_{cluster_name}.toml"
    yield "", workspace.run_command("plan", job, "--cluster", cluster)


def time_copy(source: Path, target: Path) -> Timing:
    """Return the time to copy a cached file and fsync the copy."""
    shutil.copyfile(source, os.devnull)
    return time_call(lambda: sync_path(shutil.copyfile(source, target)))


def time_weights(workspace: Workspace, name: str, config: dict) -> Timings:
    """Time one step of 32 tokens from a checkpoint, with its export, and then `export` alone."""
    job = workspace.get_input(f"{name}.toml", inputs.write_job, config)
    checkpoint = workspace.get_input(name, functools.partial(inputs.write_checkpoint, job))
    output = workspace.outputs / name
    shutil.rmtree(output, ignore_errors=True)
    overrides = ("--set", "model.config=", "--set", f"model.init_from={checkpoint}")
    start_time = time.time()
    timing = workspace.run_command("train", job, "--output", output, "--nodes", 2, *overrides)
    yield "commit", Timing(read_steps(output)[0]["committed_at"] - start_time)
    yield "train", timing
    shutil.rmtree(output / "model")
    options = ("--output", output / "model", "--dtype", "bfloat16")
    yield "export", workspace.run_command("export", output, *options)
    yield "(cp, sync)", time_copy(output / "model/model.safetensors", output / "copy")
    workspace.check_digests(output, job, *overrides)
    shutil.rmtree(output)


def time_recovery(workspace: Workspace, name: str, config: dict, step_count: int) -> Timings:
    """Time the next commit after a kill of one of 4 nodes, and after a restart of everything."""
    job = workspace.get_input(f"recovery-{name}.toml", inputs.write_job, config, 128, 12)
    output, overrides = workspace.outputs / job.stem, ("--set", f"steps={step_count}")
    shutil.rmtree(output, ignore_errors=True)
    arguments = ("train", job, "--output", output, "--nodes", 4, "--strategy", "fsdp", *overrides)

    def list_commit_times(node_count: int) -> list[float]:
        rows = [row for row in read_steps(output) if row["node_count"] == node_count]
        return [
            row["committed_at"] - start_time for row in rows if row["committed_at"] > start_time
        ]

    with workspace.start_command(*arguments) as train:
        train.wait_for_step(output, 2)
        start_time = time.time()
        kill_member(read_json(output / "cluster.json")["nodes"][-1])
        yield "kill", Timing(train.wait_until(lambda: list_commit_times(3))[0])
        processes = train.list_descendants()
    wait_until_ended(processes)
    start_time = time.time()
    workspace.run_command(*arguments)
    yield "restart", Timing(list_commit_times(4)[0])
    workspace.check_digests(output, job, *overrides)
    shutil.rmtree(output)


def time_history(workspace: Workspace, step_count: int) -> Timings:
    """Time the reports on the directory of a finished job."""
    output = workspace.outputs / f"history{step_count}"
    if not (output / "model").exists():
        options = ("--nodes", 2, "--cores-per-node", 1, "--set", f"steps={step_count}")
        workspace.run_command("train", workspace.get_tiny_job(), "--output", output, *options)
    yield "status", workspace.run_command("status", output)
    yield "logs", workspace.run_command("logs", output)
    yield "logs --json", workspace.run_command("logs", output, "--json")


CASES: dict[str, tuple] = {
    "start": (time_start,),
    "plan 135M/4": (time_plan, LLAMA_135M, 4, 32),
    "plan 14B/317": (time_plan, QWEN2_14B, 317, 1000),
    "plan 30B/22": (time_example_plan, "llama_30b", "22"),
    "plan 30B/480": (time_example_plan, "llama_30b", "480"),
    "plan 30B/1000": (time_example_plan, "llama_30b", "1000"),
    "plan 30B-A3B/480": (time_example_plan, "qwen3_30b_a3b", "480_zen5"),
    "concatenate 100": (time_corpus, 100, "concatenate"),
    "concatenate 10k": (time_corpus, 10_000, "concatenate"),
    "concatenate 100k": (time_corpus, 100_000, "concatenate"),
    "document 100": (time_corpus, 100, "document"),
    "document 10k": (time_corpus, 10_000, "document"),
    "bytes 1MB": (time_tokenize, "bytes", 1),
    "bytes 1GB": (time_tokenize, "bytes", 1000),
    "bpe 1MB": (time_tokenize, "bpe", 1),
    "bpe 200MB": (time_tokenize, "bpe", 200),
    "formats 1MB": (time_formats, 1),
    "formats 200MB": (time_formats, 200),
    "chats 1MB/3": (time_chats, 1, 3),
    "chats 20MB/3": (time_chats, 20, 3),
    "chats 20MB/30": (time_chats, 20, 30),
    "eval 2": (time_evaluation, 2),
    "eval 20": (time_evaluation, 20),
    "init_from 135M": (time_weights, "llama", LLAMA_135M),
    "init_from 1B": (time_weights, "gpt2", GPT2_1B),
    "recovery tiny": (time_recovery, "tiny", inputs.TINY_CONFIG, 100),
    "recovery 135M": (time_recovery, "llama", LLAMA_135M, 6),
    "history 100": (time_history, 100),
    "history 10k": (time_history, 10_000),
    "cluster 10": (time_cluster_commands, 10),
    "cluster 1000": (time_cluster_commands, 1000),
}


def run_case(name: str, workspaces: list[Workspace], repeat_count: int) -> None:
    """Print the median and range of each of the case's commands, with a column for each source."""
    function, *arguments = CASES[name]
    results: dict[str, list[list[Timing]]] = {}
    for _ in range(repeat_count):
        for index, workspace in enumerate(workspaces):
            try:
                for label, timing in function(workspace, *arguments):
                    results.setdefault(label, [[] for _ in workspaces])[index].append(timing)
            except subprocess.CalledProcessError as error:
                print(f"{name}: source {index} failed: {error.stderr.decode().strip()[-100:]}")
    for label, columns in results.items():
        print(f"{name} {label}: " + " | ".join(map(format_timings, columns)), flush=True)


def format_timings(timings: list[Timing]) -> str:
    """Return text such as `1.20 (1.10 to 1.90), CPU 2.00`, with medians."""
    if not timings:
        return "failed"
    wall_seconds, cpu_seconds = zip(*timings, strict=True)
    text = f"{median(wall_seconds):.2f} ({min(wall_seconds):.2f} to {max(wall_seconds):.2f})"
    return text if None in cpu_seconds else f"{text}, CPU {median(cpu_seconds):.2f}"


def main() -> None:
    """Run the selected cases."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="where inputs and outputs are kept")
    parser.add_argument("--sources", type=Path, nargs="+", default=[Path("src")])
    parser.add_argument("--only", default="", help=f"a pattern for: {', '.join(CASES)}")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    workspaces = [Workspace(arguments.directory.absolute(), path) for path in arguments.sources]
    for name in CASES:
        if re.search(arguments.only, name):
            run_case(name, workspaces, arguments.repeats)


if __name__ == "__main__":
    main()
