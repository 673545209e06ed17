"""Edit a token file without changing its size or modification time."""

import os
import time

from msgspec.structs import replace

from soapstone.data.reader import SampleReader

TOKEN_COUNT = 1 << 21
EDITED_SAMPLE = 40_000


def wait_for_clock_tick():
    """Let later changes have later change times."""
    time.sleep(0.03)


def edit_token(path):
    with path.open("r+b") as file:
        file.seek(EDITED_SAMPLE * 64 + 2)
        file.write(b"\1")
    os.utime(path, (1, 1))


def open_copy(job, path):
    """Return the reader of a node at whose `data.paths` the file `path` is."""
    (file,) = job.data.files
    moved = replace(file, file=replace(file.file, url=str(path)))
    return SampleReader(replace(job.data, files=(moved,)))
