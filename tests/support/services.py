"""Starts the commands of systemd units as child processes, without systemd."""

import os
import shlex
import subprocess
from pathlib import Path


def read_environment(text) -> dict[str, str]:
    """Parse an environment file. A later assignment wins."""
    return dict(shlex.split(line)[0].split("=", 1) for line in text.splitlines())


def start_unit(path, log_path) -> subprocess.Popen:
    """Run the unit's `ExecStartPre`, which must succeed, and start its `ExecStart`."""
    lines = path.read_text().replace("\\\n", " ").splitlines()
    settings = dict(line.split("=", 1) for line in lines if "=" in line)

    environment = read_environment(Path(settings["EnvironmentFile"]).read_text())
    subprocess.run(settings.get("ExecStartPre", "true").split(), check=True)
    command = settings["ExecStart"].replace("$OPTIONS", environment.get("OPTIONS", "")).split()
    environment = os.environ | environment
    environment.pop("XDG_CACHE_HOME", None)  # Nodes would each compile the kernels again.
    with log_path.open("ab") as log:
        return subprocess.Popen(command, env=environment, stdout=log, stderr=log)
