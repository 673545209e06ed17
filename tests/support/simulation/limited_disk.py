"""A simulated disk with limited space."""

import errno
import os

from msgspec.structs import replace

from soapstone.protocol import messages
from soapstone.protocol.checkpoint import ChunkShard
from soapstone.protocol.ranges import build_ranges, iterate_chunks, subtract_ranges
from tests.support.simulation.stored_steps import STATE_BYTES
from tests.support.simulation.training import CHUNK_COUNT

CHUNK_BYTES = STATE_BYTES / CHUNK_COUNT


class LimitedDisk:
    """Makes `agent` report its free space, and end each copy at the first chunk that does not fit.

    While it `is_full`, its heartbeats report a failed write.
    """

    def __init__(self, agent, job_id, capacity_bytes):
        self.is_full = False
        self.capacity_bytes = capacity_bytes
        self._disk = agent.store.disk
        self._job_id = job_id
        self._send = agent.send
        self._receive = agent.receive
        self._partial_results = {}
        self._incoming_bytes = {}
        agent.send = self._send_message
        agent.receive = self._receive_message

    def get_chunk_bytes(self, job_id):
        return CHUNK_BYTES

    def count_stored_bytes(self, job_id):
        """Count each chunk once, because only a simulated store copies those that it has."""
        segments = self._disk.segments[job_id]
        chunk_count = len({(item.key, number) for item in segments for number in segments[item]})
        return chunk_count * self.get_chunk_bytes(job_id)

    def count_free_bytes(self):
        return int(self.capacity_bytes - self.count_stored_bytes(self._job_id))

    def _send_message(self, message):
        if isinstance(message, messages.Heartbeat):
            error = os.strerror(errno.ENOSPC) if self.is_full else None
            message = replace(message, free_disk_bytes=self.count_free_bytes(), store_error=error)
        elif isinstance(message, messages.CopyFinished):
            self._incoming_bytes.pop(message.copy_id, None)
            if (chunks := self._partial_results.pop(message.copy_id, None)) is not None:
                message = replace(message, error="no space", stored_chunks=chunks)
        self._send(message)

    def _receive_message(self, session, message):
        if isinstance(message, messages.CopyChunks):
            source = message.source
            numbers = {n for shard in source.shards for n in iterate_chunks(shard.chunks)}
            new = sorted(numbers - self._disk.list_valid_chunks(source.job_id, source.key))
            chunk_bytes = self.get_chunk_bytes(source.job_id)
            taken_bytes = message.reserved_bytes + sum(self._incoming_bytes.values())
            spare_count = int((self.count_free_bytes() - taken_bytes) / chunk_bytes + 1e-6)
            count = min(len(new), max(0, spare_count))
            self._incoming_bytes[message.copy_id] = count * chunk_bytes
            if skipped := build_ranges(new[count:]):
                self._partial_results[message.copy_id] = build_ranges(numbers - set(new[count:]))
                shards = [
                    ChunkShard(subtract_ranges(s.chunks, skipped), s.holders) for s in source.shards
                ]
                message = replace(message, source=replace(source, shards=tuple(shards)))
        self._receive(session, message)
