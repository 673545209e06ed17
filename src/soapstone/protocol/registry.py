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
    """`sequence` rises with every write. `usages` are as of `charged_at`, in Unix seconds.

    `blocked_seconds` has, by job id, the time for which other jobs have passed a waiting job.
    `leases` has, by job id, the node counts of the queue's last decision.
    `cluster_id` is that of the first node that joined, and is stored in every node's directory.
    `merged_cluster_ids` are the other ids of directories that metadata version 3 had adopted.
    `account_ids` tells each account from earlier ones with its name. Some old ones have no id.
    `lifted_quarantines` has each node's last one, `clean_times` is that of the `CheckLedger`, and
    `verdicts` are by job id, or by sort key for steps that a restore had lost before metadata
    version 4. Those beyond the limit are only in the records and tombstones.
    `request_count` and `request_ids` are the registry's `RequestLog`. `refused_submissions` has the
    reasons of the last refusals, by a hash of the job id and the request id.
    `timelines` has the id of each timeline that `recover --accept-loss` has begun, oldest first.
    The metadata `is_migrated` if an earlier release has created it.
    """

    sequence: int = 0
    accounts: dict[str, Account] = {}
    reservations: dict[str, Reservation] = {}
    drained_nodes: tuple[str, ...] = ()
    quarantines: dict[str, Quarantine] = {}
    usages: dict[str, Usage] = {}
    charged_at: float | None = None
    blocked_seconds: dict[str, float] = {}
    leases: dict[str, int] = {}
    cluster_id: str | None = None
    account_ids: dict[str, int] = {}
    lifted_quarantines: dict[str, Quarantine] = {}
    clean_times: dict[str, float] = {}
    verdicts: dict[str, Verdict] = {}
    request_ids: tuple[str, ...] = ()
    request_count: int = 0
    refused_submissions: dict[str, str] = {}
    merged_cluster_ids: tuple[str, ...] = ()
    timelines: tuple[int, ...] = ()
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
