"""The routes that store and return the blocks of attachments."""

import asyncio

from aiohttp import web

from soapstone.controller.http.admission import check_metadata_space
from soapstone.controller.http.routes import Handler, read_body
from soapstone.controller.term.active import ActiveController
from soapstone.spec.attachments import BLOCK_BYTES, MAX_COMPRESSED_BYTES, decompress_block
from soapstone.spec.errors import InputError
from soapstone.spec.job import BlockId


async def list_missing_blocks(active: ActiveController, request: web.Request) -> list[str]:
    """Return those of the given block ids that are not stored."""
    block_ids = await read_body(request, list[BlockId])
    return await asyncio.to_thread(active.attachments.list_missing_blocks, block_ids)


async def write_block(active: ActiveController, request: web.Request) -> None:
    """Store a block, given as a zlib stream in base64."""
    block_id = request.match_info["block_id"]
    compressed = await read_body(request, bytes)
    if len(compressed) > MAX_COMPRESSED_BYTES or decompress_block(block_id, compressed) is None:
        raise InputError(
            f"the body is not a zlib stream of at most {BLOCK_BYTES} bytes with hash {block_id!r}"
        )
    await check_metadata_space(active)
    await active.write_block(block_id, compressed)


async def read_block(active: ActiveController, request: web.Request) -> bytes | None:
    """Return a block in that form, or null."""
    return await active.read_block(request.match_info["block_id"])


ATTACHMENT_ROUTES: tuple[tuple[str, str, Handler], ...] = (
    ("POST", "/attachments/missing", list_missing_blocks),
    ("PUT", "/attachments/{block_id}", write_block),
    ("GET", "/attachments/{block_id}", read_block),
)
