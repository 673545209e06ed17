"""The routes that store and return the blocks of attachments.

A client does not send a block again once it is reported as stored, so that needs two hosts' copies.
"""

import asyncio

from aiohttp import web

from soapstone.controller.active import ActiveController
from soapstone.controller.http.admission import check_metadata_space
from soapstone.controller.http.routes import Handler, read_body
from soapstone.spec.attachments import BLOCK_BYTES, MAX_COMPRESSED_BYTES, decompress_block
from soapstone.spec.errors import InputError
from soapstone.spec.job import BlockId


async def _confirm_unused_blocks(active: ActiveController, block_ids: set[str]) -> None:
    """The blocks of an existing job must not prevent its update while a host is absent."""
    if due_ids := {item for item in block_ids if not active.block_mirror.has_two_copies(item)}:
        unused_ids = await asyncio.to_thread(active.attachments.select_unused_blocks, due_ids)
        await active.confirm_blocks(unused_ids)


async def list_missing_blocks(active: ActiveController, request: web.Request) -> list[str]:
    block_ids = await read_body(request, list[BlockId])
    missing_ids = await asyncio.to_thread(active.attachments.list_missing_blocks, block_ids)
    await _confirm_unused_blocks(active, set(block_ids).difference(missing_ids))
    return missing_ids


async def write_block(active: ActiveController, request: web.Request) -> None:
    block_id = request.match_info["block_id"]
    compressed = await read_body(request, bytes)
    if len(compressed) > MAX_COMPRESSED_BYTES or decompress_block(block_id, compressed) is None:
        raise InputError(
            f"the body is not a zlib stream of at most {BLOCK_BYTES} bytes with hash {block_id!r}"
        )
    await check_metadata_space(active)
    await active.block_mirror.write_block(block_id, compressed)
    await _confirm_unused_blocks(active, {block_id})


async def read_block(active: ActiveController, request: web.Request) -> bytes | None:
    return await active.block_mirror.read_block(request.match_info["block_id"])


ATTACHMENT_ROUTES: tuple[tuple[str, str, Handler], ...] = (
    ("POST", "/attachments/missing", list_missing_blocks),
    ("PUT", "/attachments/{block_id}", write_block),
    ("GET", "/attachments/{block_id}", read_block),
)
