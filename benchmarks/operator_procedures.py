"""Runs the shell blocks of docs/operations.md under a running job, and checks the job's digests.

The servers are loopback addresses; operator_procedures.sh replaces ssh and systemd.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from tests.support.commands import read_steps, run_reference, write_job_file

GUIDE_PATH = Path(__file__).parents[1] / "docs/operations.md"
TIMEOUT_SECONDS = 420
PROCEDURES = (
    "Adding controllers",
    "Rotating the secret and the operator's token",
    "Renewing certificates",
    "Replacing the authority",
    "Restoring an etcd snapshot",
    "Replacing a wiped or corrupt etcd member",
    "Diagnosing a slow job",
)


def read_blocks(title: str) -> list[str]:
    """Return the shell blocks of the guide's section `title`."""
    section = GUIDE_PATH.read_text().split(f"\n## {title}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def build_script(job_path: Path) -> str:
    """Return a script that installs a site with one controller, and runs the `PROCEDURES`."""
    blocks = [
        Path(__file__).with_suffix(".sh").read_text(),
        *read_blocks("Running without systemd"),
        *read_blocks("What you need"),
        "CONTROLLERS=10.0.0.1",
        *read_blocks("Installation")[2:],  # The first two install packages.
        f"JOB_ID=$(soapstone submit {job_path} --strategy data)",
        "report_procedure Installation",
    ]
    for title in PROCEDURES:
        blocks += [*read_blocks(title), f'report_procedure "{title}"']
    blocks += ["soapstone cancel $JOB_ID", "soapstone logs $JOB_ID --json >~/steps.jsonl"]
    network = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}."
    return "\n".join(blocks).replace("10.0.0.", network).replace("/srv/shared", "$HOME/shared")


def run_procedures(directory: Path) -> None:
    """Run the script with `directory` as its home, and compare the job with the reference."""
    job_path = write_job_file(directory / "shared", steps=10**6, optimizer={"schedule": "constant"})
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = os.environ | {"HOME": str(directory), "PATH": search_path}
    environment.setdefault("XDG_CACHE_HOME", str(Path.home() / ".cache"))
    command = ["bash", "-e", "-c", build_script(job_path)]
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.DEVNULL, start_new_session=True
    ) as shell:
        try:
            assert shell.wait(TIMEOUT_SECONDS) == 0
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    rows = read_steps(directory)
    settings = {"steps": rows[-1]["step"], "optimizer": {"schedule": "constant"}}
    expected = read_steps(run_reference(write_job_file(directory / "reference", **settings)))
    assert all(row["digest"] == expected[row["step"] - 1]["digest"] for row in rows)
    print(f"all {len(rows)} history rows of {len(expected)} steps have the reference's digests")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        run_procedures(Path(name))
