"""The inputs of `tokenize` as one sequence of blocks, which a later run can resume at any block."""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import accumulate, islice
from typing import NamedTuple

import xxhash

from soapstone.data.file_status import FileStatus
from soapstone.data.input_stream import (
    OpenInput,
    open_input,
    read_input_status,
    refuse_catch_all_page,
)
from soapstone.data.records import ParsedBlock, TextBlock
from soapstone.data.tables import read_table
from soapstone.data.text import (
    InvalidTextError,
    build_parsed_block,
    decode_blocks,
    read_json_lines,
    read_plain_text,
)
from soapstone.data.text_formats import TextFormat, choose_format
from soapstone.data.text_pieces import BoundaryCheck
from soapstone.spec.errors import InputError, warn_user


class TextOptions(NamedTuple):
    """The options of `tokenize` that decide which documents it reads. None: not given."""

    text_format: TextFormat | None = None
    text_key: str | None = None
    is_chat: bool = False
    skips_invalid: bool = False


class CorpusPosition(NamedTuple):
    """The point after `block_count` blocks of the input `input_index`, at about `done_bytes`."""

    input_index: int = 0
    block_count: int = 0
    done_bytes: int = 0


class Corpus:
    """The inputs `urls`. `total_bytes` is their size, or None if one is a pipe."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._urls = urls
        self._statuses = list(map(read_input_status, urls))
        sizes = (status.size_bytes if status else 0 for status in self._statuses)
        self._offsets = list(accumulate(sizes, initial=0))
        self.total_bytes = None if None in self._statuses else self._offsets[-1]

    def hash_inputs(self, position: CorpusPosition) -> str | None:
        """Return a hash of the names and versions of the inputs up to `position`.

        Return None if an input has no version, because a change to it could not be detected.
        """
        count = position.input_index + 1
        statuses = self._statuses[:count]
        if len(statuses) < count or not all(status and status.version for status in statuses):
            return None
        versions = [(s.size_bytes, s.version, s.stamp) for s in statuses if s is not None]
        return xxhash.xxh3_128_hexdigest(ascii((self._urls[:count], versions)).encode())

    def group_inputs(self, first_index: int, min_bytes: float) -> list[range]:
        """Divide the indices from `first_index` on into runs of at least `min_bytes`.

        Runs may be read concurrently. With a pipe there is only one, since its writer may fill the
        inputs in order.
        """
        groups = []
        start = first_index
        for stop in range(first_index + 1, len(self._urls)):
            if self.total_bytes and self._offsets[stop] - self._offsets[start] >= min_bytes:
                groups.append(range(start, stop))
                start = stop
        return [*groups, range(start, len(self._urls))]

    def read_blocks(
        self,
        indices: range,
        start: CorpusPosition,
        options: TextOptions,
        keys: Sequence[str],
        is_token_boundary: BoundaryCheck,
    ) -> Iterator[tuple[TextBlock, CorpusPosition]]:
        """Yield each block after `start` of the inputs `indices`, with the position after it.

        Tables supply the columns `keys`.
        """
        for index in indices:
            with open_input(self._urls[index], self._statuses[index]) as source:
                blocks = enumerate(_read_input(source, options, keys, is_token_boundary), 1)
                skipped_count = start.block_count if index == start.input_index else 0
                for block_count, block in islice(blocks, skipped_count, None):
                    read_bytes = source.file.read_bytes if source.file else 0
                    done_bytes = min(self._offsets[index] + read_bytes, self._offsets[index + 1])
                    yield block, CorpusPosition(index, block_count, done_bytes)


def _read_input(
    source: OpenInput, options: TextOptions, keys: Sequence[str], is_token_boundary: BoundaryCheck
) -> Iterator[TextBlock]:
    expects_records = options.text_key is not None or options.is_chat
    text_format = choose_format(source, options.text_format, expects_records)
    if text_format == "jsonl":
        return read_json_lines(source)
    if text_format != "text":
        return read_table(source, text_format == "parquet", keys)
    if options.is_chat:
        raise InputError(f"{source.url} is plain text, but --chat needs records; see --format")
    if options.text_key is not None:
        warn_user(f"--text-key {options.text_key} has no effect on plain text; see --format")
    refuse_catch_all_page(source)  # A page is valid text, unlike records.
    allows_nul = options.text_format == "text"
    if options.skips_invalid and (
        reason := _find_text_error(source.url, source.status, allows_nul)
    ):
        return iter([build_parsed_block(0, ParsedBlock([], [reason]))])
    return read_plain_text(source, allows_nul, is_token_boundary)


def _find_text_error(url: str, status: FileStatus | None, allows_nul: bool) -> str | None:
    """Return why the file is not valid text, or None.

    The whole file is one document, so it must be checked before any of its tokens are written.
    """
    try:
        if status is not None:  # A pipe can be read only once.
            with open_input(url, status) as source:
                deque(decode_blocks(source, allows_nul), maxlen=0)
    except InvalidTextError as error:
        return str(error)
    return None
