"""Keeps copies of the attachments' blocks on nodes, and returns those that the metadata lacks."""

import asyncio
import zlib
from collections.abc import Iterable

from soapstone.controller.coordinator import Coordinator
from soapstone.controller.membership import Member
from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.threads import CallKind, MetadataThreads
from soapstone.protocol.messages import BlockRead, ReadBlock, StoreBlock
from soapstone.spec.attachments import decompress_block

BLOCK_COPY_COUNT = 3


class BlockMirror:
    """Each member's `block_ids` has the blocks that it stores or has been sent."""

    def __init__(
        self, coordinator: Coordinator, store: AttachmentStore, threads: MetadataThreads
    ) -> None:
        self._threads = threads
        self._coordinator = coordinator
        self._store = store
        self._answers: dict[tuple[str, str], asyncio.Future[bytes | None]] = {}

    async def write_block(self, block_id: str, compressed: bytes) -> None:
        """Store a verified block in the metadata, and send it to nodes."""
        await self._threads.repeat_call(
            CallKind.OTHER, self._store.write_block, block_id, compressed
        )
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
        return None

    def delete_copies(self, block_ids: Iterable[str]) -> None:
        """Delete blocks that no job uses from the connected nodes."""
        for block_id in block_ids:
            for member in self._list_holders(block_id):
                member.block_ids.remove(block_id)
                message = StoreBlock(block_id=block_id, compressed=None)
                self._coordinator.environment.send([member.node.name], message)

    def handle_answer(self, name: str, answer: BlockRead) -> None:
        """Pass the `answer` of node `name` to the reads that wait for it."""
        if (future := self._answers.pop((name, answer.block_id), None)) is not None:
            future.set_result(answer.compressed)

    async def synchronize_forever(self) -> None:
        """Compare the metadata with the nodes whenever these have changed."""
        membership = self._coordinator.membership
        synchronized_version = None
        while True:
            await asyncio.sleep(self._coordinator.timeouts.heartbeat_seconds)
            version = membership.version
            if version != synchronized_version and not membership.is_awaiting_return():
                await self._synchronize_blocks()
                synchronized_version = version

    async def _synchronize_blocks(self) -> None:
        stored_ids = await self._threads.repeat_call(CallKind.OTHER, self._store.list_blocks)
        members = self._coordinator.membership.members.values()
        for block_id in stored_ids.union(*(member.block_ids for member in members)):
            is_due = block_id not in stored_ids or self._select_targets(block_id)
            if is_due and (compressed := await self.read_block(block_id)):
                self._send_block(block_id, compressed)
            await asyncio.sleep(0)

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
            self._coordinator.environment.send([member.node.name], message)

    def _list_holders(self, block_id: str) -> list[Member]:
        members = self._coordinator.membership.members.values()
        return [member for member in members if block_id in member.block_ids]

    def _select_targets(self, block_id: str) -> list[Member]:
        """Return a member of each further host that should store the block."""
        hosts = {item.node.host for item in self._list_holders(block_id) if item.is_reliable_holder}
        if len(hosts) >= BLOCK_COPY_COUNT:
            return []
        candidates = {
            member.node.host: member
            for member in self._coordinator.membership.list_writable()
            if member.is_reliable_holder and member.node.host not in hosts
        }
        order = sorted(candidates, key=lambda host: zlib.crc32((host + block_id).encode()))
        return [candidates[host] for host in order[: BLOCK_COPY_COUNT - len(hosts)]]
