"""Debian's Slurm with several nodes on this machine, private files and its own munge key."""

import contextlib
import getpass
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil

from tests.support.commands import TIMEOUT_SECONDS, wait_until

SEARCH_PATH = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin"
NODE_CPU_COUNT = 2
NODE_MEBIBYTES = 2000
CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost({address})
SlurmctldPort={port}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={directory}/munge.socket
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/%n.log
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
MessageTimeout=60
KillWait=120
ReturnToService=2
{nodes}
PartitionName=all Nodes=ALL Default=YES
"""


class SlurmCluster:
    """A context manager that runs the nodes `names`. It ends all jobs and daemons at its exit."""

    def __init__(self, names, settings=""):
        self.names = names
        self._settings = settings
        self._daemons = []
        self._address = socket.gethostbyname(socket.gethostname())  # Where the daemons listen.

    def __enter__(self):
        assert shutil.which("slurmctld", path=SEARCH_PATH), "run `make system-packages`"
        with contextlib.ExitStack() as self._cleanup:
            # A Unix socket's path has at most 107 bytes, which a test's own directory can exceed.
            self.directory = Path(self._cleanup.enter_context(tempfile.TemporaryDirectory()))
            self._cleanup.callback(self._kill_processes)
            self.environment = {
                name: value for name, value in os.environ.items() if not name.startswith("SLURM")
            } | {"SLURM_CONF": str(self.directory / "slurm.conf"), "PATH": SEARCH_PATH}
            self._start_munge()
            self._write_configuration()
            self._start_daemon("slurmctld", "-D")
            for name in self.names:
                self._start_daemon("slurmd", "-D", "-N", name)
            self._wait_until(lambda: self._list_node_states() == ["idle"] * len(self.names))
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def run_command(self, *arguments, status=0) -> str:
        """Return the output of a Slurm command, which must exit with `status`, if given."""
        result = subprocess.run(
            list(map(str, arguments)),
            capture_output=True,
            text=True,
            env=self.environment,
            timeout=TIMEOUT_SECONDS,
        )
        assert status in (None, result.returncode), f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout + result.stderr

    def read_job(self, job_id) -> dict[str, str]:
        words = self.run_command("scontrol", "--oneliner", "show", "job", job_id).split()
        return dict(word.partition("=")[::2] for word in words)

    def list_processes(self, **variables) -> list[psutil.Process]:
        """Return this cluster's processes whose environment has `variables`."""
        expected = {"SLURM_CONF": self.environment["SLURM_CONF"], **variables}
        processes = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if expected.items() <= process.environ().items():
                    processes.append(process)
        return processes

    def find_task(self, index) -> psutil.Process:
        """Return task `index` of the one running job step."""
        process = next(
            item
            for item in self.list_processes(SLURM_PROCID=str(index))
            if "SLURM_STEP_ID" in item.environ()
        )
        return psutil.Process(int(process.environ()["SLURM_TASK_PID"]))

    def _start_munge(self):
        key_path = self.directory / "munge.key"
        key_path.touch(0o600)
        key_path.write_bytes(secrets.token_bytes(128))
        self._start_daemon(
            "munged",
            "--foreground",
            "--force",  # Otherwise every user must be able to reach the socket.
            f"--key-file={key_path}",
            *(f"--{name}-file={self.directory}/munge.{name}" for name in ("pid", "seed")),
            f"--socket={self.directory}/munge.socket",
        )
        self._wait_until((self.directory / "munge.socket").exists)

    def _write_configuration(self):
        nodes = "\n".join(
            f"NodeName={name} NodeHostname=localhost NodeAddr={self._address} "
            f"Port={self._reserve_port()} CPUs={NODE_CPU_COUNT} RealMemory={NODE_MEBIBYTES}"
            for name in self.names
        )
        text = CONFIGURATION.format(
            address=self._address,
            port=self._reserve_port(),
            user=getpass.getuser(),
            directory=self.directory,
            nodes=nodes,
        )
        (self.directory / "slurm.conf").write_text(text + self._settings)
        for name in ("state", *self.names):
            (self.directory / name).mkdir()

    def _reserve_port(self) -> int:
        reservation = self._cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((self._address, 0))
        return reservation.getsockname()[1]

    def _start_daemon(self, *arguments):
        with (self.directory / "daemons.log").open("ab") as log:
            self._daemons.append(
                subprocess.Popen(
                    arguments,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=self.environment,
                    start_new_session=True,
                )
            )

    def _list_node_states(self) -> list[str]:
        options = ("--noheader", "--Node", "--partition", "all", "--format", "%T")
        return self.run_command("sinfo", *options, status=None).split()

    def _wait_until(self, condition):
        def check_condition():
            has_exit = any(daemon.poll() is not None for daemon in self._daemons)
            assert not has_exit, (self.directory / "daemons.log").read_text()
            return condition()

        wait_until(check_condition)

    def _kill_processes(self):
        """Job steps leave the daemons' process trees, but keep this cluster's `SLURM_CONF`."""
        for daemon in self._daemons:
            daemon.kill()
            daemon.wait()
        while processes := self.list_processes():
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
