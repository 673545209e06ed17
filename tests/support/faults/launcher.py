"""A process that loads the kernels once and forks members, so that a restart costs milliseconds."""

import functools
import os
import pickle
import signal
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import psutil

from soapstone.controller.server import run_controller
from soapstone.local.roles import configure_logging
from soapstone.node.agent import run_node
from soapstone.node.processes import fork_child
from soapstone.node.zygote import prepare_kernels
from tests.support.faults import patches
from tests.support.faults.sample_log import install_sample_log

REPOSITORY_PATH = Path(__file__).parents[3]


class Launcher:
    """A context manager. Every member dies with the launcher, and the launcher with its parent."""

    def __enter__(self):
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [sys.executable, "-c", f"import {__name__}; {__name__}.serve_requests()"],
            cwd=REPOSITORY_PATH,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        return self

    def __exit__(self, *_):
        self._process.communicate()

    def start_process(self, log_path, function) -> psutil.Process | None:
        """Call `function` in a new process, and return that process unless it has ended already."""
        with self._lock:
            pickle.dump((log_path, function), self._process.stdin)
            self._process.stdin.flush()
            with suppress(psutil.NoSuchProcess):
                return psutil.Process(int(self._process.stdout.readline()))


def run_patched_node(options, breakpoint_directory, mutations):
    """Run a node with breakpoints and disk faults, after calling each of `mutations`."""
    patches.install_disk_faults(Path(options.directory))
    patches.install_fsync_log(Path(options.directory))
    patches.install_slowdowns(Path(options.directory))
    install_sample_log(Path(options.directory))
    _patch_member(options.name, breakpoint_directory, mutations)
    run_node(options)


def run_patched_controller(options, breakpoint_directory, mutations):
    """Run a controller with breakpoints, after calling each of `mutations`."""
    _patch_member(options.directory.name, breakpoint_directory, mutations)
    run_controller(options)


def run_program(command, working_directory):
    """Replace the process by the external program `command`."""
    os.chdir(working_directory)
    os.execvp(command[0], command)


def _patch_member(name, breakpoint_directory, mutations):
    configure_logging()
    for mutate in mutations:
        mutate()
    patches.install_breakpoints(breakpoint_directory, name)


def _run_child(log_path, function):
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    with log_path.open("ab") as log:
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    function()


def serve_requests():
    """Fork a child for each request on standard input, and print its id."""
    prepare_kernels()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    while sys.stdin.buffer.peek():
        request = pickle.load(sys.stdin.buffer)
        print(fork_child(functools.partial(_run_child, *request)), flush=True)
