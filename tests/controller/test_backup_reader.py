"""The timeout of a backup's read covers a path that hangs, but not a queue that advances."""

import asyncio

import pytest

from soapstone.controller.services.backup_reader import (
    MAX_PROCESSES_PER_USER,
    TIMEOUT_SECONDS,
    BackupReader,
    ReadTimeoutError,
)

READ_COUNT = 10 * MAX_PROCESSES_PER_USER


@pytest.mark.parametrize("is_hung", [False, True])
def test_queued_reads_time_out_only_while_none_completes(is_hung, monkeypatch):
    async def run_process(reader, request, slots):
        await asyncio.sleep(TIMEOUT_SECONDS * (100 if is_hung else 0.25))
        slots.release()
        return b"{}"

    async def read_concurrently():
        reader = BackupReader(())
        elapsed_seconds = 0
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: elapsed_seconds)
        reads = (reader.read_blocks("url", ["block"], "user") for _ in range(READ_COUNT))
        results = asyncio.gather(*reads, return_exceptions=True)
        while not results.done():
            await asyncio.sleep(0)
            elapsed_seconds += 0.1
        return results.result(), elapsed_seconds

    monkeypatch.setattr(BackupReader, "_run_process", run_process)
    results, elapsed_seconds = asyncio.run(read_concurrently())
    assert set(map(type, results)) == {ReadTimeoutError if is_hung else dict}
    assert (elapsed_seconds < 2 * TIMEOUT_SECONDS) == is_hung
