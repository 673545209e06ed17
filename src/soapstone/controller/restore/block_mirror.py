"""Keeps copies of the attachments' blocks on nodes, and returns those that the metadata lacks."""

import asyncio
import zlib
from collections.abc import Iterable

from soapstone.controller.coordinator import Coordinator
from soapstone.controller.membership import Member
from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.threads import CallKind, MetadataThreads
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.protocol.messages import BlockRead, BlockStored, ReadBlock, StoreBlock
from soapstone.spec.attachments import decompress_block

BLOCK_COPY_COUNT = 3


class BlockMirror:
    """Each member's `block_ids` has the blocks that it stores or has been sent.

    A node whose write has failed gets no block for the silence timeout.
    """

    def __init__(
        self, coordinator: Coordinator, store: AttachmentStore, threads: MetadataThreads
    ) -> None:
        self._threads = threads
        self._coordinator = coordinator
        self._store = store
        self._retry_times: dict[str, float] = {}
        self._answers: dict[tuple[str, str], asyncio.Future[bytes | None]] = {}

    async def write_block(self, block_id: str, compressed: bytes) -> None:
        """Store a verified block in the metadata, and send it to nodes."""
        await self._threads.repeat_call(
            CallKind.OTHER, self._store.write_block, block_id, compressed
        )
        self._coordinator.membership.block_ids.add(block_id)
        self._send_block(block_id, compressed)

    async def read_block(self, block_id: str) -> bytes | None:
        """Return a compressed block from the metadata or else from a node, or None."""
        if compressed := await self._threads.repeat_call(
            CallKind.OTHER, self._store.read_block, block_id
        ):
            return compressed
        for member in self._list_holders(block_id):
            if compressed := await self._fetch_block(member, block_id):
                await self.write_block(block_id, compressed)
                return compressed
        self._coordinator.membership.block_ids.discard(block_id)
        return None

    async def send_missing_copies(self, block_id: str) -> None:
        """Send the block to further hosts now, if fewer than two have stored it."""
        is_due = not self.has_two_copies(block_id) and self._select_targets(block_id)
        if is_due and (compressed := await self.read_block(block_id)):
            self._send_block(block_id, compressed)

    def delete_copies(self, block_ids: Iterable[str]) -> None:
        """Delete blocks that no job uses from the connected nodes."""
        for block_id in block_ids:
            self._coordinator.membership.block_ids.discard(block_id)
            for member in self._list_holders(block_id):
                member.block_ids.remove(block_id)
                message = StoreBlock(block_id=block_id, compressed=None)
                self._coordinator.environment.send([member.node.name], message)

    def handle_answer(self, name: str, answer: BlockRead) -> None:
        """Pass the `answer` of node `name` to the reads that wait for it."""
        if (future := self._answers.pop((name, answer.block_id), None)) is not None:
            future.set_result(answer.compressed)

    def handle_stored(self, name: str, answer: BlockStored) -> None:
        """Count the copy of node `name`, or let another node replace it."""
        coordinator = self._coordinator
        if (member := coordinator.membership.members.get(name)) is None:
            return
        member.pending_block_ids.discard(answer.block_id)
        if not answer.is_durable:
            member.block_ids.discard(answer.block_id)
            now = coordinator.environment.get_time()
            self._retry_times[name] = now + coordinator.timeouts.silence_seconds

    def has_two_copies(self, block_id: str) -> bool:
        """Return whether members on two hosts have completed their writes of the block."""
        holders = (m for m in self._list_holders(block_id) if block_id not in m.pending_block_ids)
        return count_hosts(member.node for member in holders) >= COPY_COUNT

    def is_settled(self, block_id: str) -> bool:
        """Return whether two hosts have stored the block, or no working store is writing it."""
        has_working_store = self._coordinator.membership.has_working_store
        return self.has_two_copies(block_id) or not any(
            block_id in member.pending_block_ids and has_working_store(member.node.name)
            for member in self._list_holders(block_id)
        )

    def list_blocking_nodes(self, block_id: str) -> list[str]:
        """Return the nodes that lack the block after a failed write."""
        return [
            member.node.name
            for member in self._coordinator.membership.list_writable()
            if block_id not in member.block_ids and member.node.name in self._retry_times
        ]

    async def synchronize_forever(self) -> None:
        """Compare the metadata with the nodes whenever these have changed."""
        membership = self._coordinator.membership
        synchronized_version = None
        await self._load_block_ids()
        while True:
            await asyncio.sleep(self._coordinator.timeouts.heartbeat_seconds)
            version = membership.version, self._list_failed_nodes(), dict(self._retry_times)
            if version != synchronized_version and not membership.is_awaiting_return():
                synchronized_version = version if await self._synchronize_blocks() else None

    async def _load_block_ids(self) -> set[str]:
        stored_ids = await self._threads.repeat_call(CallKind.OTHER, self._store.list_blocks)
        self._coordinator.membership.block_ids |= stored_ids
        return stored_ids

    async def _synchronize_blocks(self) -> bool:
        """Return False if a holder has not answered a read, which must then be repeated."""
        stored_ids, is_complete = await self._load_block_ids(), True
        for block_id in self._coordinator.membership.collect_block_ids():
            is_due = block_id not in stored_ids or self._select_targets(block_id)
            if is_due and (compressed := await self.read_block(block_id)):
                self._send_block(block_id, compressed)
            elif is_due and self._list_holders(block_id):
                is_complete = False
            await asyncio.sleep(0)
        return is_complete

    async def _fetch_block(self, member: Member, block_id: str) -> bytes | None:
        name = member.node.name
        answer = self._answers.setdefault((name, block_id), asyncio.Future())
        self._coordinator.environment.send([name], ReadBlock(block_id=block_id))
        await asyncio.wait([answer], timeout=self._coordinator.timeouts.retry_seconds)
        if not answer.done():
            return None
        if decompress_block(block_id, answer.result()) is None:
            member.block_ids.discard(block_id)
            return None
        return answer.result()

    def _send_block(self, block_id: str, compressed: bytes) -> None:
        message = StoreBlock(block_id=block_id, compressed=compressed)
        for member in self._select_targets(block_id):
            member.block_ids.add(block_id)
            member.pending_block_ids.add(block_id)
            self._coordinator.environment.send([member.node.name], message)

    def _list_failed_nodes(self) -> list[str]:
        now = self._coordinator.environment.get_time()
        return sorted(name for name, retry_at in self._retry_times.items() if now < retry_at)

    def _list_holders(self, block_id: str) -> list[Member]:
        members = self._coordinator.membership.members.values()
        return [member for member in members if block_id in member.block_ids]

    def _select_targets(self, block_id: str) -> list[Member]:
        """Return a member of each further host. Drained ones only supply the first two copies."""
        holders = self._list_holders(block_id)
        reliable = [member for member in holders if member.is_reliable_holder]
        targets = self._select_members(block_id, reliable, BLOCK_COPY_COUNT, is_draining=False)
        holders += targets
        return targets + self._select_members(block_id, holders, COPY_COUNT, is_draining=True)

    def _select_members(
        self, block_id: str, holders: list[Member], host_count: int, is_draining: bool
    ) -> list[Member]:
        """Return members with that `is_draining` which extend `holders` to `host_count` hosts."""
        hosts = {member.node.host for member in holders}
        if len(hosts) >= host_count:
            return []
        failed_names = self._list_failed_nodes()
        candidates = {
            member.node.host: member
            for member in self._coordinator.membership.list_writable()
            if member.is_draining == is_draining and member.node.host not in hosts
            if member.node.name not in failed_names
        }
        order = sorted(candidates, key=lambda host: zlib.crc32((host + block_id).encode()))
        return [candidates[host] for host in order[: host_count - len(hosts)]]
