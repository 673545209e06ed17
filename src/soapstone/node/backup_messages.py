"""The messages between a backup's leader and a follower, after `FollowBackup`.

The leader sends a `FollowerTask`. The follower then sends byte counts as progress, an error's
text, or a `PartRequest`, which the leader answers with a part's index, or None at the end.
"""

from typing import NamedTuple

import msgspec

from soapstone.protocol.messages import WriteBackup


class PartLayout(msgspec.Struct, frozen=True):
    """How the leader has divided the backup, and where it collects the parts for a path."""

    max_file_elements: int
    content_name: str  # Relative to the job's directory of backups.


class FollowerTask(msgspec.Struct, frozen=True):
    """Write parts of the backup of `request`."""

    request: WriteBackup
    layout: PartLayout
    memory_bytes: int = 0  # What the follower's process needs.


class PartRequest(NamedTuple):
    """Asks for a part. The previous one, if there was any, is written and has `digest`."""

    digest: str
