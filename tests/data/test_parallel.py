"""The processes and threads that read a corpus never make their caller hang."""

import multiprocessing
import os
import struct
import subprocess
import sys
import threading
from multiprocessing.connection import Connection

import pytest

from soapstone.data.parallel import map_files, map_in_processes
from soapstone.spec.errors import InputError, SoapstoneError

# The failure is a hang, which must not block the test process.
INTERRUPTED_ANSWER_SCRIPT = """
from tests.data.test_parallel import check_interrupted_answer
check_interrupted_answer()
"""


def exit_during_answer(item):
    def send_partial_message(connection, _):
        os.write(connection.fileno(), struct.pack("!i", 1000) + b"partial")
        os._exit(1)

    Connection._send_bytes = send_partial_message
    return item


def check_interrupted_answer():
    with pytest.raises(SoapstoneError, match="was killed"):
        list(map_in_processes(exit_during_answer, range(10), 2))
    assert not multiprocessing.active_children()


def test_a_process_that_ends_during_its_answer_is_reported():
    subprocess.run([sys.executable, "-c", INTERRUPTED_ANSWER_SCRIPT], check=True, timeout=120)


def test_results_and_the_first_error_arrive_in_order():
    def repeat_byte(item):
        if item >= 30:
            raise InputError(f"item {item}")
        return bytes([item]) * (item % 4 << 18)

    results = map_in_processes(repeat_byte, range(40), 3)
    assert [next(results) for _ in range(30)] == list(map(repeat_byte, range(30)))
    with pytest.raises(InputError, match=r"^item 30$"):
        next(results)


def test_an_error_does_not_wait_for_the_reads_of_other_urls():
    def read_url(index):
        if index == 0:
            has_started.wait()
            raise InputError("unreadable")
        has_started.set()
        waited_results.append(is_released.wait(60))

    has_started = threading.Event()
    is_released = threading.Event()
    waited_results = []
    with pytest.raises(InputError, match="unreadable"):
        map_files(read_url, [0, 1], ["memory://a", "memory://b"], 0)
    assert waited_results == []
    is_released.set()
