"""Streams that are read concurrently give their results and their errors in order."""

import itertools
import threading

import pytest

from soapstone.data.read_ahead import map_streams
from soapstone.spec.errors import InputError
from tests.support.commands import TIMEOUT_SECONDS


def negate_number(number):
    if number < 0:
        raise InputError(f"number = {number}")
    return -number


def build_streams(second_stream):
    """Return three streams, of which the first has no item until `second_stream` has been read."""
    is_second_read = threading.Event()

    def read_first():
        assert is_second_read.wait(TIMEOUT_SECONDS)
        yield from range(100)

    def read_second():
        try:
            yield from second_stream
        finally:
            is_second_read.set()

    return [read_first(), read_second(), iter(range(200, 300))]


def read_truncated_stream():
    yield from range(100, 200)
    raise InputError("truncated")


def test_later_streams_are_processed_while_the_first_is_blocked(tmp_path):
    streams = [*build_streams(range(100, 200)), iter(()), *(iter([n]) for n in range(300, 320))]
    assert list(map_streams(negate_number, streams, 3, tmp_path)) == [-n for n in range(320)]
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("message", ["truncated", "number = -1"])
def test_an_error_follows_all_earlier_results(tmp_path, message):
    stream = read_truncated_stream() if message == "truncated" else [*range(100, 200), -1, -2]
    results = map_streams(negate_number, build_streams(stream), 3, tmp_path)
    assert list(itertools.islice(results, 200)) == [-number for number in range(200)]
    with pytest.raises(InputError, match=message):
        next(results)


def test_closing_ends_the_threads_and_later_streams_stay_unread(tmp_path):
    threads = set(threading.enumerate())
    streams = [itertools.count() for _ in range(6)]
    results = map_streams(negate_number, streams, 2, tmp_path)
    assert list(itertools.islice(results, 50)) == [-number for number in range(50)]
    results.close()
    assert set(threading.enumerate()) <= threads
    assert [next(stream) for stream in streams[4:]] == [0, 0]
