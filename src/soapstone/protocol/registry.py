"""The registry: the one durable value with everything about a cluster that is not a job."""

import heapq
from collections.abc import Mapping
from typing import Annotated

import msgspec

from soapstone.protocol.identity import format_owner
from soapstone.protocol.usage import Usage

# These limits keep the registry within one transaction.
MAX_ACCOUNT_COUNT = 1000
MAX_RESERVATION_COUNT = 100
MAX_VERDICT_COUNT = 2000

TokenHash = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class Limits(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What an account may do. A quota of None is unlimited."""

    is_operator: bool = False
    node_quota: Count | None = None
    storage_quota_bytes: Count | None = None

    @property
    def has_quota(self) -> bool:
        """Whether the account's nodes or its storage are limited."""
        return self.node_quota is not None or self.storage_quota_bytes is not None


class Account(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A user. `token_hash` is the SHA-256 of the token, which the cluster never stores."""

    token_hash: TokenHash
    limits: Limits = Limits()


class Reservation(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The jobs of `users` come first on `node_count` nodes. Times are in Unix seconds."""

    users: Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=50)]
    node_count: Annotated[int, msgspec.Meta(ge=1, le=2**62)]
    starts_at: float = 0.0
    ends_at: float | None = None

    def is_active(self, unix_time: float) -> bool:
        """Return whether the reservation applies at `unix_time`."""
        return self.starts_at <= unix_time and (self.ends_at is None or unix_time < self.ends_at)


class SuspectSteps(msgspec.Struct, frozen=True):
    """Committed steps of a job that a node may have computed since its last clean check."""

    job_id: str
    first_step: int
    last_step: int


class Quarantine(msgspec.Struct, frozen=True):
    """Why a node computes nothing until an operator allows it. Times are in Unix seconds.

    With `unchecked_since`, `suspect_steps` may be incomplete: the node's steps are suspect in every
    job that has committed one since then. `report_id` is the job and generation of the last report.
    """

    reason: str
    started_at: float
    suspect_steps: tuple[SuspectSteps, ...] = ()
    unchecked_since: float | None = None
    report_id: tuple[str, int] | None = None

    def may_concern(self, job_id: str, committed_at: float) -> bool:
        """Return whether a job whose last commit was at `committed_at` may have suspect steps."""
        return self.is_unchecked(committed_at) or self.find_suspect_steps(job_id) is not None

    def is_unchecked(self, committed_at: float) -> bool:
        """Return whether a commit at `committed_at` may be suspect without being listed."""
        return self.unchecked_since is not None and committed_at >= self.unchecked_since

    def find_suspect_steps(self, job_id: str) -> SuspectSteps | None:
        """Return the suspect steps of the job `job_id`, if it has any."""
        return next((steps for steps in self.suspect_steps if steps.job_id == job_id), None)

    def describe(self) -> str:
        """Return the reason, and the commands that check the suspect steps."""
        checks = [
            f"steps {item.first_step} to {item.last_step} of job {item.job_id} (`soapstone verify "
            f"{item.job_id} --from-step {item.first_step} --to-step {item.last_step}`)"
            for item in self.suspect_steps
        ]
        if self.unchecked_since is not None:
            checks.append("perhaps steps of ended jobs, whose status names them")
        steps = ", ".join(checks) or "no committed step"
        return f"quarantined: {self.reason}; since its last clean check it has computed {steps}"


class Verdict(msgspec.Struct, frozen=True, array_like=True):
    """What a job's record says about its steps, for its descendants. It outlasts the job.

    `verified_step` is the newest stored step before `wrong_step`.
    """

    submitted_at: float
    wrong_step: int | None = None
    verified_step: int | None = None
    suspect_steps: tuple[int, int] | None = None
    is_awaiting_verification: bool = False


def limit_verdicts(verdicts: Mapping[str, Verdict]) -> dict[str, Verdict]:
    """Return `MAX_VERDICT_COUNT` of `verdicts`, preferring wrong, suspect and then newer jobs."""

    def rank_job(job_id: str) -> tuple[bool, bool, float, str]:
        verdict = verdicts[job_id]
        return bool(verdict.wrong_step), bool(verdict.suspect_steps), verdict.submitted_at, job_id

    return {key: verdicts[key] for key in heapq.nlargest(MAX_VERDICT_COUNT, verdicts, rank_job)}


class Registry(msgspec.Struct, frozen=True, kw_only=True):
    """The durable state of a cluster, apart from its jobs and the profiles of its nodes."""

    # Rises with every change.
    sequence: int = 0
    # By user name.
    accounts: dict[str, Account] = {}
    # By reservation name.
    reservations: dict[str, Reservation] = {}
    # The nodes that an operator has taken out of service.
    drained_nodes: tuple[str, ...] = ()
    # By node name.
    quarantines: dict[str, Quarantine] = {}
    # By user name, as of `charged_at`.
    usages: dict[str, Usage] = {}
    # The Unix time up to which `usages` are charged.
    charged_at: float | None = None
    # By job id, the time for which other jobs have passed a waiting job.
    blocked_seconds: dict[str, float] = {}
    # By job id, the node count of the queue's last decision.
    leases: dict[str, int] = {}
    # The id of the first node that joined. It is stored in every node's directory.
    cluster_id: str | None = None
    # By user name, what tells the account from earlier ones with that name, if it has an id.
    account_ids: dict[str, int] = {}
    # The users whose accounts a restore could not authenticate. Added again, they keep their ids.
    revoked_users: tuple[str, ...] = ()
    # By node name, the last quarantine that an operator has ended.
    lifted_quarantines: dict[str, Quarantine] = {}
    # By node name, the time of its last clean check, from the `CheckLedger`.
    clean_times: dict[str, float] = {}
    # By job id, or by sort key for the lost steps that the migration has kept. Verdicts beyond
    # `MAX_VERDICT_COUNT` are only in the records and tombstones.
    verdicts: dict[str, Verdict] = {}
    # The ids of the latest commands, as in `RequestLog`.
    request_ids: tuple[str, ...] = ()
    # The number of commands so far, as in `RequestLog`.
    request_count: int = 0
    # The reasons of the last refusals, by a hash of the job id and the request id.
    refused_submissions: dict[str, str] = {}
    # Further ids that the directories of this cluster may have.
    merged_cluster_ids: tuple[str, ...] = ()
    # True if `cluster_id` is that of a new directory, and only stands in for a lost one.
    has_lost_cluster_id: bool = False
    # The id of each timeline that `recover --accept-loss` has begun, oldest first.
    timelines: tuple[int, ...] = ()
    # True if the migration has converted this metadata from an earlier version.
    is_migrated: bool = False

    def list_quarantines(self, since: float) -> list[tuple[str, Quarantine]]:
        """Return the current quarantines and the lifted ones that began `since`, by node."""
        lifted = (item for item in self.lifted_quarantines.items() if item[1].started_at >= since)
        return [*lifted, *self.quarantines.items()]

    def get_owner(self, user: str) -> str:
        """Return the `JobRecord.owner` of the jobs of the account that is now named `user`."""
        return format_owner(user, self.account_ids.get(user))

    def get_charged_user(self, owner: str) -> str:
        """Return the name under which the jobs of `owner` count towards usage and quotas."""
        user = owner.partition("#")[0]
        return user if self.get_owner(user) == owner else f"{user} (removed)"

    def get_limits(self, user: str) -> Limits:
        """Return the limits of `user`. One without an account has no quota."""
        return self.accounts[user].limits if user in self.accounts else Limits()
