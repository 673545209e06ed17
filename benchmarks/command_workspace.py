"""Runs and times the commands of `benchmarks/commands.py` with one source tree."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from benchmarks import command_inputs as inputs
from tests.support.commands import BackgroundCommand, read_steps


class Timing(NamedTuple):
    """`cpu_seconds` includes the child processes that have ended, and so no running cluster."""

    wall_seconds: float
    cpu_seconds: float | None = None


Timings = Iterator[tuple[str, Timing]]


def time_call(function: Callable[..., object], *arguments, **keywords) -> Timing:
    """Call `function`, and return its time."""
    start_time, start_cpu_seconds = time.perf_counter(), sum(os.times()[:4])
    function(*arguments, **keywords)
    return Timing(time.perf_counter() - start_time, sum(os.times()[:4]) - start_cpu_seconds)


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

    def run_command(self, *arguments: object, **variables: str) -> Timing:
        """Run `soapstone` with the further environment `variables`, and return its time."""
        command = [sys.executable, "-m", "soapstone", *map(str, arguments)]
        environment = os.environ | self._environment | variables
        return time_call(subprocess.run, command, env=environment, capture_output=True, check=True)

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
