"""The reasons to believe that the metadata is older than the stores."""

from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

from soapstone.protocol.messages import Inventory


class RollbackCause(Enum):
    """Why a controller distrusts the metadata, weakest first. Only `ROLLBACK` is proof."""

    OUTAGE = "etcd was unavailable, so it may have lost another controller's whole term"
    RESTART = "no controller was running, so this controller's disk may have been restored"
    ABSENCE = "this controller has not seen the latest writes, so etcd may have lost some"
    REBOOT = "this controller's machine has restarted, perhaps from a disk snapshot"
    NEW_DIRECTORY = "this controller's directory is new, a copy, or of metadata version 1"
    NEW_CLUSTER = "etcd has another cluster id, as after the restore of a snapshot"
    CORRUPTION = "a job's record or the registry is corrupt"
    ROLLBACK = "the metadata was restored or rolled back"

    @property
    def is_strong(self) -> bool:
        """Whether no ordinary restart produces this cause."""
        return self.exceeds(RollbackCause.REBOOT)

    def exceeds(self, other: "RollbackCause | None") -> bool:
        """Return whether this cause is stronger than `other`."""
        causes = list(RollbackCause)
        return other is None or causes.index(self) > causes.index(other)


class StoredRollback(NamedTuple):
    """Why the metadata may be old, and the nodes given up and the steps accepted since."""

    cause: RollbackCause
    abandoned_nodes: frozenset[str] = frozenset()
    accepted_steps: frozenset[tuple[str, int]] = frozenset()


@dataclass
class RollbackEvidence:
    """What one term knows. `reporting_nodes` have just shown a change that the metadata lacked.

    If the metadata `may_lack_commit`, a step that was prepared may also have been committed.
    While `is_awaiting_nodes`, no job is verified. While `has_missing_hosts`, enough hosts to hide
    a commit have not reported. `is_resolved` becomes true once every job has been verified.
    `reported_hosts` has the hosts of the nodes that other nodes or the controller's directory know.
    `corrupt_nodes` has, by job id, the nodes that have answered without a manifest during the wait,
    or None once another has answered with one. The metadata `may_be_stale_majority` until every
    etcd member has been seen to agree with it.
    `accepted_steps` has, by job id, the step that an operator has accepted or a new job starts at.
    `min_generation` is that of the registry.
    """

    cause: RollbackCause | None = None
    may_lack_commit: bool = False
    is_awaiting_nodes: bool = False
    has_missing_hosts: bool = False
    may_be_stale_majority: bool = False
    is_resolved: bool = True
    min_generation: int = 0
    reported_hosts: dict[str, str] = field(default_factory=dict)
    accepted_steps: dict[str, int] = field(default_factory=dict)
    reporting_nodes: set[str] = field(default_factory=set)
    corrupt_nodes: dict[str, set[str] | None] = field(default_factory=dict)

    @property
    def is_strong(self) -> bool:
        """Whether the `cause` is one that no ordinary restart produces."""
        return self.cause is not None and self.cause.is_strong

    def check_manifest(self, name: str, inventory: Inventory) -> None:
        """Update `corrupt_nodes` from the `inventory` of node `name`."""
        if not self.is_awaiting_nodes:
            return
        manifest = inventory.manifest
        is_partial = manifest is not None and manifest.specification is None
        if inventory.manifest_version is not None and not is_partial:
            self.corrupt_nodes[inventory.job_id] = None
        elif (names := self.corrupt_nodes.setdefault(inventory.job_id, set())) is not None:
            names.add(name)
