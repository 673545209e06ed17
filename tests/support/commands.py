"""Runs the real `soapstone` command on generated job files, and reads the files that it writes."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import tomlkit

from soapstone.spec.job_file import convert_job_file
from soapstone.spec.settings import read_table
from tests.support.jobs import FAMILY_CONFIGS, generate_tokens

COMMAND = (sys.executable, "-m", "soapstone")
TIMEOUT_SECONDS = 600
MACHINE_INDEPENDENT_KEYS = (
    "step",
    "loss",
    "validation_loss",
    "validation_losses",
    "gradient_norm",
    "learning_rate",
    "target_tokens",
    "statistics",
    "samples",
    "digest",
)


def read_job_file(path, overrides=()):
    """Return the checked job file at `path`, without resolving it."""
    return convert_job_file(path, read_table(path), overrides)


def write_job_file(directory, family="llama", *, config=None, token_count=8000, **settings) -> Path:
    """Write a tiny job with its config and tokens. A dict in `settings` updates that table."""
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    config = FAMILY_CONFIGS[family] | (config or {})
    (directory / "config.json").write_text(json.dumps(config))
    tokens = generate_tokens(token_count, config["vocab_size"], seed=1)
    tokens.astype("uint16").tofile(directory / "tokens.bin")
    document = {
        "seed": 1,
        **({} if {"tokens", "epochs"} & settings.keys() else {"steps": 4}),
        "model": {"config": "config.json"},
        "data": {"paths": ["tokens.bin"], "dtype": "uint16", "sequence_length": 32},
        "training": {"global_batch_size": 8, "token_block": 8, "feature_block": 16},
        "optimizer": {"learning_rate": 3e-3},
    }
    for key, value in settings.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    (directory / "job.toml").write_text(tomlkit.dumps(document))
    return directory / "job.toml"


def run_command(*arguments, status=0, environment=None, command=COMMAND):
    """Run a command to its end, check its exit `status`, and return the completed process."""
    result = subprocess.run(
        [*command, *map(str, arguments)],
        capture_output=True,
        text=True,
        env=os.environ | (environment or {}),
        timeout=TIMEOUT_SECONDS,
    )
    output = f"{result.stdout[-2000:]}\n{result.stderr[-4000:]}"
    assert result.returncode == status, f"status {result.returncode} of {arguments}:\n{output}"
    assert "Traceback" not in result.stderr, output
    return result


def get_refusal(*arguments, environment=None) -> str:
    """Return the one line with which a command refuses its input."""
    (message,) = run_command(*arguments, status=2, environment=environment).stderr.splitlines()
    return message


class BackgroundCommand:
    """A context manager for a command whose output goes to `log_path`. It is killed at the end."""

    def __init__(self, log_path, *arguments, environment=None, process_group=None):
        self.log_path = Path(log_path)
        with self.log_path.open("wb") as log:
            self.process = subprocess.Popen(
                [*COMMAND, *map(str, arguments)],
                stdout=log,
                stderr=log,
                process_group=process_group,
                env=os.environ | (environment or {}),
            )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def read_log(self) -> str:
        return self.log_path.read_text()

    def wait_until(self, condition):
        """Return the first true result of `condition`. The command must not end before."""

        def check_condition():
            has_ended = self.process.poll() is not None
            result = condition()
            assert result or not has_ended, self.read_log()[-4000:]
            return result

        return wait_until(check_condition)

    def wait_for_step(self, directory, step):
        self.wait_until(lambda: len(read_steps(directory)) >= step)

    def wait_for_exit(self, status=0):
        assert self.process.wait(TIMEOUT_SECONDS) == status, self.read_log()[-4000:]
        assert "Traceback" not in self.read_log()

    def list_descendants(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children(recursive=True)


def wait_until(condition, timeout_seconds=TIMEOUT_SECONDS):
    """Return the first true result of `condition`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition still false after {timeout_seconds} s"
        time.sleep(0.02)
    return result


def wait_until_ended(processes):
    """Return once none of `processes` runs. Nothing may reap an orphan in a container."""

    def has_ended(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            # A zombie's other threads may still be exiting, and hold its file locks until then.
            return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        return True

    wait_until(lambda: all(map(has_ended, processes)), timeout_seconds=30)


def kill_member(member):
    """Kill the process group of one entry of `cluster.json`, and wait until it has ended."""
    leader = psutil.Process(member["pid"])
    processes = [leader, *leader.children(recursive=True)]
    os.killpg(member["pid"], signal.SIGKILL)
    wait_until_ended(processes)


def read_json(path):
    return json.loads(Path(path).read_text())


def read_steps(directory) -> list[dict]:
    """Return the whole lines of `steps.jsonl`."""
    path = Path(directory) / "steps.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in lines]


def read_results(directory) -> list[dict]:
    """Return the fields of `steps.jsonl` that depend only on the job."""
    return [
        {key: row.get(key) for key in MACHINE_INDEPENDENT_KEYS} for row in read_steps(directory)
    ]


def run_reference(job_path, *arguments) -> Path:
    """Run `soapstone reference`, and return its output directory beside the job file."""
    directory = job_path.parent / "reference"
    run_command("reference", job_path, "--output", directory, "--threads", 1, *arguments)
    return directory


def check_equals_reference(directory, reference_directory):
    """Check every step's results and the bytes of the exported weights."""
    assert read_results(directory) == read_results(reference_directory)
    weights = [path / "model/model.safetensors" for path in (directory, reference_directory)]
    assert weights[0].read_bytes() == weights[1].read_bytes()


def read_tree(directory) -> dict:
    """Return the content of every file under `directory`."""
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}
