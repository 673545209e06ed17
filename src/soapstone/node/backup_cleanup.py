"""The process that removes abandoned staging files beside a backup's path.

Its standard input is that destination and the data roots, separated by null bytes.
"""

import os
import sys
from contextlib import suppress
from pathlib import Path

from soapstone.data.roots import is_url, restrict_process
from soapstone.models.publishing import remove_abandoned_stagings
from soapstone.node.backup_directory import open_job_directory
from soapstone.spec.errors import InputError


def _remove_stagings(record: bytes) -> None:
    destination, *roots = os.fsdecode(record).split("\0")
    restrict_process(tuple(roots))
    if is_url(destination):  # Version 3 of the node directory also recorded URLs.
        return
    path = Path(destination)
    with suppress(InputError), open_job_directory(path.parent, may_create=False) as directory:
        remove_abandoned_stagings(directory / path.name)


if __name__ == "__main__" and (standard_input := sys.stdin.buffer.read()):
    _remove_stagings(standard_input)
