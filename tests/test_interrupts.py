"""A command ends after SIGTERM, even if the signal arrives in code that swallows exceptions."""

import subprocess
import sys

import pytest

IMPORTED_MODULE = """
import signal
try:
    signal.raise_signal(signal.SIGTERM)
except BaseException:
    pass
"""
PROGRAM = """
import signal, time
from soapstone.cli import main

class Finalized:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)

@main.app.command("wait")
def wait_for_interrupt():
    {statement}
    time.sleep(60)

main.main()
"""


@pytest.mark.parametrize("statement", ["import swallowing_module", "Finalized()"])
def test_a_swallowed_interrupt_is_repeated(tmp_path, statement):
    (tmp_path / "swallowing_module.py").write_text(IMPORTED_MODULE)
    command = [sys.executable, "-c", PROGRAM.format(statement=statement), "wait"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert (result.returncode, result.stderr.strip()) == (130, "")
