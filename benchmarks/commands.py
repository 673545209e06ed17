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
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median

from tokenizers import Tokenizer

from benchmarks import command_inputs as inputs
from soapstone.atomic_files import sync_path
from tests.support.commands import (
    BackgroundCommand,
    kill_member,
    read_json,
    read_steps,
    wait_until_ended,
)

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


class Workspace:
    """The shared inputs in `directory`, and the outputs of the package in `source`."""

    def __init__(self, directory: Path, source: Path) -> None:
        self._directory, self._environment = directory, {"PYTHONPATH": str(source.absolute())}
        self.outputs = directory / ("outputs" + str(source.absolute()).replace("/", "-"))
        self.outputs.mkdir(parents=True, exist_ok=True)

    def get_input(self, name: str, write: Callable[..., object], *arguments, **keywords) -> Path:
        """Return the path of an input, which `write` creates on first use."""
        if not (path := self._directory / name).exists():
            write(path, *arguments, **keywords)
        return path

    def run_command(self, *arguments: object) -> float:
        """Run `soapstone`, and return its wall seconds."""
        start_time = time.perf_counter()
        subprocess.run(
            [sys.executable, "-m", "soapstone", *map(str, arguments)],
            env=os.environ | self._environment,
            capture_output=True,
            check=True,
        )
        return time.perf_counter() - start_time

    def start_command(self, *arguments: object) -> BackgroundCommand:
        """Start `soapstone` in the background."""
        return BackgroundCommand(self.outputs / "log", *arguments, environment=self._environment)

    def check_digests(self, output: Path, job: Path, *overrides: object) -> None:
        """Exit unless the steps in `output` equal those of the reference, which runs once."""
        reference = output.with_name(f"{output.name}-reference")
        if not (reference / "model").exists():
            self.run_command("reference", job, "--output", reference, *overrides)
        actual, expected = ([row["digest"] for row in read_steps(p)] for p in (output, reference))
        if actual != expected:
            raise SystemExit(f"the digests in {output} differ from the reference's")

    def get_tiny_job(self) -> Path:
        """Return a job whose steps take milliseconds."""
        return self.get_input("tiny.toml", inputs.write_job, inputs.TINY_CONFIG)


Timings = Iterator[tuple[str, float]]


def time_start(workspace: Workspace) -> Timings:
    """Time the help text, and a one-step job with compiled kernels."""
    yield "--help", workspace.run_command("--help")
    for command in ("train", "reference"):
        output = workspace.outputs / command
        arguments = (command, workspace.get_tiny_job(), "--output", output)
        for _ in range(1 if output.exists() else 2):
            shutil.rmtree(output, ignore_errors=True)
            seconds = workspace.run_command(*arguments)
        yield command, seconds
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
        yield "(library)", time_tokenizer_library(Path(name), text)


def time_tokenizer_library(directory: Path, text: Path) -> float:
    """Return the seconds of the tokenizer alone, on documents in memory."""
    tokenizer = Tokenizer.from_file(str(directory / "tokenizer.json"))
    documents = [json.loads(line)["text"] for line in text.read_bytes().splitlines()]
    start_time = time.perf_counter()
    for start in range(0, len(documents), 10_000):
        tokenizer.encode_batch_fast(documents[start : start + 10_000])
    return time.perf_counter() - start_time


def time_copy(source: Path, target: Path) -> float:
    """Return the seconds to copy a cached file and fsync the copy."""
    shutil.copyfile(source, os.devnull)
    start_time = time.perf_counter()
    sync_path(shutil.copyfile(source, target))
    return time.perf_counter() - start_time


def time_weights(workspace: Workspace, name: str, config: dict) -> Timings:
    """Time one step of 32 tokens from a checkpoint, with its export, and then `export` alone."""
    job = workspace.get_input(f"{name}.toml", inputs.write_job, config)
    checkpoint = workspace.get_input(name, functools.partial(inputs.write_checkpoint, job))
    output = workspace.outputs / name
    shutil.rmtree(output, ignore_errors=True)
    overrides = ("--set", "model.config=", "--set", f"model.init_from={checkpoint}")
    start_time = time.time()
    seconds = workspace.run_command("train", job, "--output", output, "--nodes", 2, *overrides)
    yield "commit", json.loads((output / "steps.jsonl").read_text())["committed_at"] - start_time
    yield "train", seconds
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
        yield "kill", train.wait_until(lambda: list_commit_times(3))[0]
        processes = train.list_descendants()
    wait_until_ended(processes)
    start_time = time.time()
    workspace.run_command(*arguments)
    yield "restart", list_commit_times(4)[0]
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
    "concatenate 100": (time_corpus, 100, "concatenate"),
    "concatenate 10k": (time_corpus, 10_000, "concatenate"),
    "concatenate 100k": (time_corpus, 100_000, "concatenate"),
    "document 100": (time_corpus, 100, "document"),
    "document 10k": (time_corpus, 10_000, "document"),
    "bytes 1MB": (time_tokenize, "bytes", 1),
    "bytes 1GB": (time_tokenize, "bytes", 1000),
    "bpe 1MB": (time_tokenize, "bpe", 1),
    "bpe 200MB": (time_tokenize, "bpe", 200),
    "init_from 135M": (time_weights, "llama", LLAMA_135M),
    "init_from 1B": (time_weights, "gpt2", GPT2_1B),
    "recovery tiny": (time_recovery, "tiny", inputs.TINY_CONFIG, 100),
    "recovery 135M": (time_recovery, "llama", LLAMA_135M, 6),
    "history 100": (time_history, 100),
    "history 10k": (time_history, 10_000),
}


def run_case(name: str, workspaces: list[Workspace], repeat_count: int) -> None:
    """Print the median and range of each of the case's commands, with a column for each source."""
    function, *arguments = CASES[name]
    results: dict[str, list[list[float]]] = {}
    for _ in range(repeat_count):
        for index, workspace in enumerate(workspaces):
            try:
                for label, seconds in function(workspace, *arguments):
                    results.setdefault(label, [[] for _ in workspaces])[index].append(seconds)
            except subprocess.CalledProcessError as error:
                print(f"{name}: source {index} failed: {error.stderr.decode().strip()[-100:]}")
    for label, columns in results.items():
        print(f"{name} {label}: " + " | ".join(map(format_timings, columns)), flush=True)


def format_timings(values: list[float]) -> str:
    """Return text such as `1.20 (1.10 to 1.90)`."""
    if len(values) < 2:
        return f"{values[0]:.2f}" if values else "failed"
    return f"{median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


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
