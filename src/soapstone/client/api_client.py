"""`Client`, with one typed method for each route of the HTTP API."""

import secrets
import sys
import uuid
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, urlencode

from msgspec.structs import replace

from soapstone.client.errors import ClusterUnavailableError, UntrustedClusterError
from soapstone.client.failover import RequestSender
from soapstone.protocol import api
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.events import MAX_LISTED_EVENTS, Event
from soapstone.protocol.identity import hash_token
from soapstone.protocol.record import Origin
from soapstone.protocol.registry import Account, Limits, Reservation
from soapstone.protocol.updates import ReadHistory
from soapstone.spec.attachments import list_block_ids
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.input_files import list_corpus_files
from soapstone.spec.job import Ancestor, InputFile, Job
from soapstone.spec.plan import Plan, StrategyName

T = TypeVar("T")

TOKEN_BYTES = 32


class Client:
    """Calls the active one of the controllers in the comma-separated list `address`.

    Every call applies at most once, and is retried for `timeout_seconds`, after which it raises
    `ClusterUnavailableError`. An invalid request, token, job id or `ca_file` raises `InputError`.
    """

    def __init__(
        self, address: str, token: str, timeout_seconds: float = 30.0, ca_file: Path | None = None
    ) -> None:
        self._sender = RequestSender(address, token, timeout_seconds, ca_file)
        self._histories: defaultdict[str, ReadHistory] = defaultdict(ReadHistory)

    def submit_job(
        self,
        job: Job,
        *,
        idempotency_key: str | None = None,
        strategy: StrategyName = "search",
        search_seed: int = 0,
        search_seconds: float | None = None,
        plan: Plan | None = None,
        origin: Origin | None = None,
    ) -> str:
        """Create a job and return its id, which is that of any earlier job with the same key.

        With `origin`, the job starts from that job's kept step, which must be `job.start_step`.
        Pass that job and step to `resolve_job` too, which continues its sample order.
        """
        if idempotency_key == "":
            raise InputError("idempotency_key is empty, so a repetition would create another job")
        if not (is_stored := self._store_attachments(job)):
            # Blocks that were lost earlier must not prevent a resume, or a repeated submission.
            is_repeated = idempotency_key and self.find_submission(idempotency_key)
            if not (is_repeated or self._inherits_attachments(job, origin)):
                raise _build_tokenizer_error(job)
            self._store_attachments(job)  # A backup's server may have returned in the meantime.
        planning = api.Planning(strategy, search_seed, plan, search_seconds)
        specification = api.Specification(job, planning)
        key = idempotency_key or uuid.uuid4().hex
        submission = api.Submission(specification, key, origin)
        with _report_result_if_unavailable(
            f"repeat it with the idempotency key {key} to get the job"
        ):
            status = self._call_api("POST", "/jobs", api.JobStatus, submission)
        if is_stored:
            self._upload_lost_attachments(job)
        return status.job_id

    def check_job(self, specification: api.Specification) -> list[InputFile]:
        """Return those token files of a new job that the cluster has hashes of, with the hashes.

        It raises InputError if the job may not run on the cluster. No job is created.
        """
        files = list_corpus_files(specification.job)
        results = self._call_api("POST", "/admission", list[api.KnownHashes | None], specification)
        return [
            replace(file, content_hash=known.content_hash, blocks=known.blocks)
            for file, known in zip(files, results, strict=True)
            if known is not None
        ]

    def find_submission(self, idempotency_key: str) -> api.JobStatus | None:
        """Return the status of the job that this account has submitted with the key, if any."""
        path = f"/submission?idempotency_key={quote(idempotency_key, safe='')}"
        return self._call_api("GET", path, api.JobStatus | None)  # type: ignore[arg-type]

    def list_jobs(
        self, limit: int | None = api.MAX_ENDED_JOBS, order: api.JobOrder = "submission"
    ) -> list[api.JobStatus]:
        """Return all unfinished jobs and the last `limit` ended ones (None: all), oldest first.

        In the `order` "end", the unfinished jobs follow the ended ones.
        """
        if order == "end":
            if limit is not None and limit <= api.MAX_ENDED_JOBS:
                return self._call_api("GET", f"/jobs?order=end&limit={limit}", list[api.JobStatus])
            jobs = self.list_jobs(None)  # Pages by end would miss a job that ends again meanwhile.
            ended = [job for job in jobs if job.is_final]
            ended.sort(key=lambda job: job.ended_at or job.submitted_at)
            return ended[-(limit or 0) :] + [job for job in jobs if not job.is_final]
        statuses: dict[str, api.JobStatus] = {}
        remaining_count = sys.maxsize if limit is None else limit
        cursor = ""
        while True:
            page_size = min(remaining_count, api.MAX_ENDED_JOBS)
            page = self._call_api("GET", f"/jobs?limit={page_size}{cursor}", list[api.JobStatus])
            statuses |= {status.job_id: status for status in page}
            ended = [status for status in page if status.is_final]
            remaining_count -= len(ended)
            if len(ended) < page_size or not remaining_count:
                return sorted(statuses.values(), key=lambda status: status.submitted_at)
            # A job that was resumed since the first page is unfinished now, and must not be missed.
            cursor = f"&before={ended[0].job_id}&only_ended=false"

    def get_summary(self) -> api.JobSummary:
        """Return the number of jobs in each state, and those that lack copies."""
        return self._call_api("GET", "/summary", api.JobSummary)

    def get_status(self, job_id: str) -> api.JobStatus:
        """Return the job's status."""
        return self._call_api("GET", _get_job_path(job_id), api.JobStatus)

    def get_specification(self, job_id: str) -> api.Specification:
        """Return the job and its planning options."""
        specification, _ = self._read_specification(job_id)
        return self._histories[job_id].record_values(specification)

    def get_job(self, job_id: str) -> Job:
        """Return the resolved job."""
        return self.get_specification(job_id).job

    def update_job(self, job_id: str, specification: api.Specification) -> api.JobStatus:
        """Change the keys in which `specification` differs from this client's last read of the job.

        Raises `UpdateConflictError` instead of undoing a change by another caller or thread.
        """
        return self.modify_job(job_id, self._histories[job_id].prepare_update(specification))

    def modify_job(
        self, job_id: str, change: Callable[[api.Specification], api.Specification]
    ) -> api.JobStatus:
        """Apply `change` to the job's specification atomically. It may be called several times."""
        path = _get_job_path(job_id, "specification")
        while True:
            stored, etag = self._read_specification(job_id)
            specification = change(stored)
            job = specification.job
            is_stored = self._store_attachments(job)
            # Blocks that the cluster has already lost must not prevent other changes.
            if not (is_stored or job.model.attachments == stored.job.model.attachments):
                raise _build_tokenizer_error(job)
            response = self._sender.send_request("PUT", path, specification, {"If-Match": etag})
            if response.status != HTTPStatus.PRECONDITION_FAILED:
                break
        status = response.decode_result(api.JobStatus)
        self._histories[job_id].record_update(stored, specification)
        if is_stored:
            self._upload_lost_attachments(job)
        return status

    def read_attachment_block(self, block_id: str) -> bytes | None:
        """Return a compressed block of a job's `model.attachments`, or None if it is not stored."""
        return self._call_api("GET", _join_path("attachments", block_id), bytes | None)  # type: ignore[arg-type]

    def get_plan(self, job_id: str) -> Plan | None:
        """Return the job's current plan, or None before it has one."""
        return self._call_api("GET", _get_job_path(job_id, "plan"), Plan | None)  # type: ignore[arg-type]

    def get_timeline(self, job_id: str) -> api.MeasuredStep | None:
        """Return the job's last traced step, or None if the active controller has seen none."""
        return self._call_api("GET", _get_job_path(job_id, "timeline"), api.MeasuredStep | None)  # type: ignore[arg-type]

    def get_history(self, job_id: str, after_step: int = 0) -> list[HistoryRow]:
        """Return the rows of all committed steps after `after_step`, in order."""
        rows: list[HistoryRow] = []
        while True:
            path = _get_job_path(job_id, "history") + f"?after_step={after_step}"
            page = self._call_api("GET", path, list[HistoryRow])
            rows += page
            if len(page) < api.MAX_HISTORY_ROWS:
                return rows
            after_step = page[-1].metrics.step

    def list_events(
        self,
        job_id: str | None = None,
        node: str | None = None,
        only_problems: bool = False,
        after: int | None = None,
        limit: int | None = MAX_LISTED_EVENTS,
    ) -> list[Event]:
        """Return the last `limit` (None: all) events of the job and the node, oldest first.

        With `after`, the `number` of an event, return the first ones that follow it instead.
        """
        events: list[Event] = []
        query = {"job_id": job_id, "node": node, "only_problems": only_problems, "after": after}
        while True:
            remaining_count = MAX_LISTED_EVENTS if limit is None else limit - len(events)
            query["limit"] = min(remaining_count, MAX_LISTED_EVENTS)
            parameters = {key: value for key, value in query.items() if value is not None}
            page = self._call_api("GET", f"/events?{urlencode(parameters)}", list[Event])
            events = page + events if after is None else events + page
            if len(page) < MAX_LISTED_EVENTS:
                return events
            query |= {"before": page[0].number} if after is None else {"after": page[-1].number}

    def list_checkpoints(self, job_id: str) -> list[api.CheckpointStatus]:
        """Return the steps whose state is stored, in order."""
        return self._call_api(
            "GET", _get_job_path(job_id, "checkpoints"), list[api.CheckpointStatus]
        )

    def pin_step(
        self, job_id: str, name: str, step: int | None = None, lifetime_seconds: float | None = 600
    ) -> api.PinnedState:
        """Keep `step` (None: the latest) stored under the pin `name`, and return its location.

        Repeating the call renews the pin, keeps its step and returns the current holders.
        """
        request = api.PinRequest(step, lifetime_seconds)
        return self._call_api("PUT", _get_job_path(job_id, "pins", name), api.PinnedState, request)

    def unpin_step(self, job_id: str, name: str) -> None:
        """Remove the pin `name`, if it exists."""
        self._call_api("DELETE", _get_job_path(job_id, "pins", name), api.JobStatus)

    def list_backups(self, job_id: str) -> api.BackupList:
        """Return the steps that have a backup, and the pinned ones, from one state of the job."""
        return self._call_api("GET", _get_job_path(job_id, "backups"), api.BackupList)

    def back_up_step(
        self, job_id: str, step: int | None = None, is_urgent: bool = False
    ) -> api.JobStatus:
        """Make the backup of the stored `step` (None: the latest) pending, first if `is_urgent`."""
        request = api.BackupRequest(step, is_urgent)
        return self._call_api("POST", _get_job_path(job_id, "backups"), api.JobStatus, request)

    def share_job(self, job_id: str, users: Sequence[str], is_shared: bool = True) -> api.JobStatus:
        """Let `users` export the job and resume from it, or end that."""
        change = api.ShareChange(tuple(users), is_shared)
        return self._call_api("POST", _get_job_path(job_id, "share"), api.JobStatus, change)

    def pause_job(self, job_id: str) -> api.JobStatus:
        """Stop the job at its last committed step until `resume_job`."""
        return self._call_api("POST", _get_job_path(job_id, "pause"), api.JobStatus)

    def resume_job(self, job_id: str) -> api.JobStatus:
        """Continue a paused, failed or cancelled job. Other jobs are not changed."""
        return self._call_api("POST", _get_job_path(job_id, "resume"), api.JobStatus)

    def cancel_job(self, job_id: str) -> api.JobStatus:
        """End the job at its last committed step, which stays stored."""
        return self._call_api("POST", _get_job_path(job_id, "cancel"), api.JobStatus)

    def rebuild_job(self, job_id: str, resumes_job: bool = True) -> api.JobStatus:
        """Recompute a stored step whose chunks are lost. With `resumes_job`, also resume it."""
        request = api.RebuildRequest(resumes_job)
        return self._call_api("POST", _get_job_path(job_id, "rebuild"), api.JobStatus, request)

    def verify_job(
        self, job_id: str, from_step: int | None = None, to_step: int | None = None
    ) -> api.JobStatus:
        """Start recomputing committed steps. The status's `recomputation` shows the result."""
        request = api.VerifyRequest(from_step, to_step)
        return self._call_api("POST", _get_job_path(job_id, "verify"), api.JobStatus, request)

    def cancel_verification(self, job_id: str) -> api.JobStatus:
        """End `verify_job` without a result."""
        return self._call_api("DELETE", _get_job_path(job_id, "verify"), api.JobStatus)

    def get_verdict(self, ancestors: Sequence[Ancestor]) -> api.AncestorVerdict:
        """Return whether `ancestors` are wrong or suspect, even if their jobs were deleted."""
        return self._call_api("POST", "/verdict", api.AncestorVerdict, tuple(ancestors))

    def delete_job(self, job_id: str, is_forced: bool = False) -> None:
        """Remove a finished, failed or cancelled job with its history and stored state.

        Unless `is_forced`, this waits for the job's pending backups, and is refused if they fail.
        """
        query = "?force=true" if is_forced else ""
        self._call_api("DELETE", _get_job_path(job_id) + query, type(None))

    def get_backup(self, url: str) -> api.BackupDescription:
        """Have the cluster read the backup at `url`, which only its Unix account can open."""
        return self._call_api("GET", f"/backup?url={quote(url, safe='')}", api.BackupDescription)

    def list_nodes(self) -> list[api.NodeStatus]:
        """Return every node that has ever joined, by name."""
        return self._call_api("GET", "/nodes", list[api.NodeStatus])

    def get_cluster(self) -> Cluster:
        """Return the nodes that can run jobs now, as the planner sees them."""
        return self._call_api("GET", "/cluster", Cluster)

    def get_metadata_health(self) -> api.MetadataHealth:
        """Return the faults of the metadata store that the active controller has found."""
        return self._call_api("GET", "/metadata", api.MetadataHealth)

    def get_recovery(self) -> api.Recovery:
        """Return whether the cluster needs `accept_loss`, and which jobs that would seal."""
        return self._call_api("GET", "/recovery", api.Recovery)

    def accept_loss(self) -> api.Recovery:
        """Begin a new timeline from the latest reachable metadata, and return the successors."""
        return self._call_api("POST", "/recovery", api.Recovery)

    def list_queue(self) -> list[api.QueueEntry]:
        """Return the jobs that have not ended, with estimated starts, in order of submission."""
        return self._call_api("GET", "/queue", list[api.QueueEntry])

    def list_usage(self) -> list[api.UserUsage]:
        """Return what each user holds and has used, by name."""
        return self._call_api("GET", "/usage", list[api.UserUsage])

    def list_users(self) -> dict[str, Limits]:
        """Return the limits of every account, by name."""
        return self._call_api("GET", "/users", dict[str, Limits])

    def add_user(self, name: str, limits: Limits | None = None) -> str:
        """Create an account and return its token. Only the token's hash is sent."""
        token = secrets.token_hex(TOKEN_BYTES)
        account = Account(hash_token(token), limits or Limits())
        with _report_result_if_unavailable(f"the token of user {name} is {token}"):
            self._call_api("PUT", _join_path("users", name), type(None), account)
        return token

    def set_limits(self, name: str, limits: Limits) -> None:
        """Replace an account's quotas and role."""
        self._call_api("PUT", _join_path("users", name, "limits"), type(None), limits)

    def update_limits(self, name: str, change: api.LimitsChange) -> None:
        """Change some of an account's quotas and role, and keep the others."""
        self._call_api("PATCH", _join_path("users", name, "limits"), type(None), change)

    def replace_token(self, name: str) -> str:
        """Revoke an account's token, and return its new one."""
        token = secrets.token_hex(TOKEN_BYTES)
        change = api.TokenChange(hash_token(token))
        with _report_result_if_unavailable(f"the token of user {name} is {token}"):
            self._call_api("PUT", _join_path("users", name, "token"), type(None), change, token)
        return token

    def remove_user(self, name: str) -> None:
        """Remove an account whose jobs have all ended, if it exists."""
        self._call_api("DELETE", _join_path("users", name), type(None))

    def list_reservations(self) -> dict[str, Reservation]:
        """Return the reservations, by name."""
        return self._call_api("GET", "/reservations", dict[str, Reservation])

    def set_reservation(self, name: str, reservation: Reservation) -> None:
        """Create or replace a reservation."""
        self._call_api("PUT", _join_path("reservations", name), type(None), reservation)

    def remove_reservation(self, name: str) -> None:
        """Remove a reservation, if it exists."""
        self._call_api("DELETE", _join_path("reservations", name), type(None))

    def lift_quarantine(self, name: str) -> None:
        """Let node `name` compute again, if it is quarantined."""
        self._call_api("DELETE", _join_path("quarantines", name), type(None))

    def set_draining(self, names: Sequence[str], is_draining: bool) -> None:
        """Take nodes out of service, or return them to it."""
        self._call_api("POST", "/drains", type(None), api.DrainChange(tuple(names), is_draining))

    def remove_nodes(self, names: Sequence[str]) -> None:
        """Remove drained and disconnected nodes that hold no needed copy."""
        self._call_api("POST", "/nodes/removals", type(None), api.NodeRemoval(tuple(names)))

    def list_drain_blockers(self) -> dict[str, api.DrainBlocker | None]:
        """Return, for each node that is out of service, why it is still needed, or None."""
        return self._call_api("GET", "/drains/blockers", dict[str, api.DrainBlocker | None])

    def list_drains(self) -> dict[str, bool]:
        """Return, for each node that is out of service, whether it can be switched off."""
        return self._call_api("GET", "/drains", dict[str, bool])

    def _store_attachments(self, job: Job) -> bool:
        """Upload the blocks that the cluster lacks. Return whether all of them were found."""
        if not (block_ids := list_block_ids(job)):
            return True
        from soapstone.models.attachments import find_source_blocks

        missing_ids = set(self._call_api("POST", "/attachments/missing", list[str], block_ids))
        blocks = find_source_blocks(job, missing_ids)
        for block_id, block in blocks.items():
            self._call_api(
                "PUT", _join_path("attachments", block_id), type(None), zlib.compress(block)
            )
        return len(blocks) == len(missing_ids)

    def _upload_lost_attachments(self, job: Job) -> None:
        """Upload again the blocks that a metadata restore lost before the job's request applied."""
        with suppress(SoapstoneError):  # That request has applied, so its result must be returned.
            self._store_attachments(job)

    def _read_specification(self, job_id: str) -> tuple[api.Specification, str]:
        """Return the job's specification and its ETag."""
        response = self._sender.send_request("GET", _get_job_path(job_id, "specification"))
        return response.decode_result(api.Specification), str(response.etag)

    def _inherits_attachments(self, job: Job, origin: Origin | None) -> bool:
        """Return whether `job` resumes from a job or a backup that has the same attachments."""
        from soapstone.models.attachments import find_backup_job

        if origin is not None:
            return self.get_job(origin.job_id).model.attachments == job.model.attachments
        with suppress(InputError):
            source = find_backup_job(job, lambda url: self.get_backup(url).job)
            return source is not None and source.model.attachments == job.model.attachments
        return False

    def _call_api(
        self,
        method: str,
        path: str,
        response_type: type[T],
        request: object = None,
        new_token: str | None = None,
    ) -> T:
        """Send `request`, and return the decoded result. See `RequestSender.send_request`."""
        response = self._sender.send_request(method, path, request, new_token=new_token)
        return response.decode_result(response_type)


def _build_tokenizer_error(job: Job) -> InputError:
    return InputError(
        f"model.tokenizer = {job.model.tokenizer!r} has changed or cannot be read since "
        "the job was resolved; resolve it again"
    )


@contextmanager
def _report_result_if_unavailable(result: str) -> Iterator[None]:
    """Append `result` to a ClusterUnavailableError, since the request may have applied."""
    try:
        yield
    except ClusterUnavailableError as error:
        if isinstance(error, UntrustedClusterError):
            raise
        raise ClusterUnavailableError(f"{error}. If the request has applied, {result}") from None


def _get_job_path(job_id: str, *segments: str) -> str:
    return _join_path("jobs", job_id, *segments)


def _join_path(*segments: str) -> str:
    return "".join("/" + quote(segment, safe="") for segment in segments)
