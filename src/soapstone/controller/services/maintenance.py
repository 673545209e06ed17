"""The active controller's periodic work on the metadata, which no request or commit waits for."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.compaction import compact_next_job
from soapstone.controller.metadata.history import BLOCK_STEPS, pack_block
from soapstone.controller.metadata.layout import Metadata, Term
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.metadata.threads import CallKind, MetadataThreads

COMPACTION_SECONDS = 60.0
SPACE_CHECK_SECONDS = 2.0
# Fractions of the metadata store's quota. What remains above the last is for commands.
EARLY_COMPACTION_FRACTION = 0.5
RESUME_FRACTION = 0.85
PAUSE_FRACTION = 0.9
FULL_METADATA_REASON = (
    f"etcd has used {PAUSE_FRACTION:.0%} of its quota; jobs continue below {RESUME_FRACTION:.0%}, "
    "after old jobs are deleted or the quota is raised"
)
BLOCK_DELETION_SECONDS = 3600.0
# The stored timer of that deletion advances in these steps. A failover loses at most one.
BLOCK_TIMER_SECONDS = 10.0
PACKING_SECONDS = 2.0
ARCHIVE_COMPACTION_TIME_FRACTION = 0.1


class MetadataMaintenance:
    """Stores node profiles, packs and compacts history, and deletes unused blocks during `term`.

    `run_for_job` runs work whose exception fails only the job with the given id.
    """

    def __init__(
        self,
        coordinator: Coordinator,
        metadata: Metadata,
        term: Term,
        threads: MetadataThreads,
        attachments: AttachmentStore,
        run_for_job: Callable[[str, Callable[[], Awaitable[None]]], Awaitable[None]],
    ) -> None:
        self._coordinator = coordinator
        self._metadata = metadata
        self._term = term
        self._threads = threads
        self._attachments = attachments
        self._run_for_job = run_for_job
        self._stored_nodes = dict(coordinator.membership.known)
        self._node_write_lock = asyncio.Lock()

    def list_loops(self) -> list[Callable[[], Awaitable[None]]]:
        """Return the loops to run until the term ends."""
        return [
            self._store_nodes_forever,
            self._compact_forever,
            self._check_space_forever,
            self._compact_archive_forever,
            self._release_file_lists_forever,
            self._delete_unused_blocks_forever,
            self._pack_history_forever,
        ]

    async def _store_nodes_forever(self) -> None:
        while True:
            await asyncio.sleep(self._coordinator.timeouts.heartbeat_seconds)
            await self.store_changed_nodes()

    async def store_changed_nodes(self) -> None:
        """Return once the stored profiles are those that were known at the call, or later."""
        async with self._node_write_lock:
            known = self._coordinator.membership.known
            changed = [
                node for name, node in known.items() if self._stored_nodes.get(name) is not node
            ]
            if changed:
                await self._threads.repeat_call(
                    CallKind.OTHER, self._metadata.write_nodes, self._term, changed
                )
                self._stored_nodes |= {node.name: node for node in changed}
            for name in self._stored_nodes.keys() - known.keys():
                await self._threads.repeat_call(
                    CallKind.OTHER, self._metadata.delete_node, self._term, name
                )
                del self._stored_nodes[name]

    async def _compact_forever(self) -> None:
        while True:
            await asyncio.sleep(COMPACTION_SECONDS)
            await self._threads.repeat_call(CallKind.OTHER, self._metadata.store.compact)

    async def _check_space_forever(self) -> None:
        """Keep etcd below its quota, at which it would refuse commands and deletions too."""
        store = self._metadata.store
        membership = self._coordinator.membership
        while True:
            await asyncio.sleep(SPACE_CHECK_SECONDS)
            with suppress(MetadataUnavailableError):
                fraction = await asyncio.to_thread(store.read_used_fraction)
                if fraction > PAUSE_FRACTION:
                    membership.pause_reason = FULL_METADATA_REASON
                elif fraction < RESUME_FRACTION:
                    membership.pause_reason = None
                if fraction > EARLY_COMPACTION_FRACTION:
                    await asyncio.to_thread(store.compact)

    async def _compact_archive_forever(self) -> None:
        while True:
            started_at = time.monotonic()
            has_compacted = (
                self._coordinator.archive.totals.sequence
                and await self._threads.repeat_call(
                    CallKind.ARCHIVE, compact_next_job, self._metadata.store, self._term
                )
            )
            pause_seconds = (time.monotonic() - started_at) / ARCHIVE_COMPACTION_TIME_FRACTION
            await asyncio.sleep(
                min(pause_seconds, PACKING_SECONDS) if has_compacted else PACKING_SECONDS
            )

    async def _release_file_lists_forever(self) -> None:
        while True:
            await asyncio.sleep(PACKING_SECONDS)
            while await self._threads.repeat_call(
                CallKind.OTHER, self._metadata.release_file_lists, self._term
            ):
                pass

    async def _delete_unused_blocks_forever(self) -> None:
        while True:
            await asyncio.sleep(BLOCK_TIMER_SECONDS)
            with suppress(MetadataUnavailableError):  # A repetition would shorten the interval.
                if await asyncio.to_thread(
                    self._attachments.advance_timer, BLOCK_TIMER_SECONDS, BLOCK_DELETION_SECONDS
                ):
                    await asyncio.to_thread(self._attachments.delete_unused_blocks)

    async def _pack_history_forever(self) -> None:
        block_counts: dict[str, int] = {}
        while True:
            await asyncio.sleep(PACKING_SECONDS)
            for job_id, job in list(self._coordinator.jobs.items()):
                record = job.writer.confirmed
                step = record.step if record else 0
                if (block_count := (step + 1) // BLOCK_STEPS) > block_counts.get(job_id, 0):
                    await self._run_for_job(job_id, partial(self._pack_history, job_id, step))
                    block_counts[job_id] = block_count

    async def _pack_history(self, job_id: str, step: int) -> None:
        while await self._threads.repeat_call(
            CallKind.OTHER, pack_block, self._metadata.store, job_id, step
        ):
            pass
