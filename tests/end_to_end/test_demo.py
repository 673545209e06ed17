"""The script behind `make demo`."""

import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.process

SCRIPT = Path(__file__).parents[2] / "examples/demo/run.py"


def test_the_demo_shows_a_recovery_and_equal_digests_in_a_few_lines(tmp_path):
    command = [sys.executable, SCRIPT, tmp_path / "demo", "training.global_batch_size=2"]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    for expected in ("Plan for demo", "killed node", "node_lost", "60 steps are bitwise equal"):
        assert expected in output
    assert sum(line.startswith("step ") for line in output.splitlines()) == 7
