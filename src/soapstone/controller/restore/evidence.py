"""The reasons to believe that the metadata is older than the stores."""

from dataclasses import dataclass, field
from enum import Enum


class RollbackCause(Enum):
    """Why a controller waits for the nodes, weakest first. Only `ROLLBACK` is proof."""

    REBOOT = "this controller's machine has restarted, perhaps from a disk snapshot"
    NEW_DIRECTORY = "this controller's directory is new or a copy"
    ROLLBACK = "the metadata was restored or rolled back"


@dataclass
class RollbackEvidence:
    """What one term knows. `reporting_nodes` have just shown a commit that the metadata lacked.

    If the metadata `may_lack_commit`, a step that was prepared may also have been committed.
    """

    cause: RollbackCause | None = None
    may_lack_commit: bool = False
    reporting_nodes: set[str] = field(default_factory=set)
