"""Lets only a backup's owner use it. The cluster's own Unix account can read everyone's."""

import asyncio
import logging
from collections.abc import Set

from aiohttp import web

from soapstone.controller.commands import accounts
from soapstone.controller.commands.job_commands import UnknownJobError
from soapstone.controller.http.authorization import authenticate_user, check_owner
from soapstone.controller.shared_calls import compute_for_job
from soapstone.controller.term.active import ActiveController
from soapstone.data.roots import BackupLocation, describe_refusal, iterate_job_urls, list_backups
from soapstone.protocol.api import BackupDescription
from soapstone.protocol.identity import format_owner
from soapstone.spec.attachments import list_block_ids
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job

logger = logging.getLogger(__name__)


async def check_backup_owners(
    active: ActiveController, job: Job, user: str, previous_urls: Set[str]
) -> None:
    """Refuse `user`, who is no operator, if a file of `job` is in another user's backup.

    The job had `previous_urls` before an update. Their backups may have been deleted since.
    """
    for backup, key in (await compute_for_job(job, _find_backups, job, previous_urls)).items():
        await _check_backup_owner(active, backup, key, user)


def _find_backups(job: Job, previous_urls: Set[str]) -> dict[BackupLocation, str]:
    urls = ((key, url) for key, url in iterate_job_urls(job) if url not in previous_urls)
    return {backup: key for key, url in urls for backup in list_backups(url)}


async def store_backup_tokenizer(active: ActiveController, job: Job, user: str) -> None:
    """Store the missing blocks of `job` from the backup that it resumes from, which `user` may use.

    The client may have been unable to read them. A resumed job is also accepted without them.
    """
    weights = job.initial_state.weights if job.initial_state else ()
    backups = list_backups(weights[0].url) if weights else []
    if not backups or not (block_ids := list_block_ids(job)):
        return
    missing_ids = await asyncio.to_thread(active.attachments.list_missing_blocks, block_ids)
    try:
        blocks = await active.backup_reader.read_blocks(backups[-1].url, missing_ids, user)
    except InputError as error:
        logger.warning("job %r lacks the tokenizer of its backup: %s", job.name, error)
        return
    for block_id, compressed in blocks.items():
        await active.write_block(block_id, compressed)


async def get_backup(active: ActiveController, request: web.Request) -> BackupDescription:
    """Return the `BackupDescription` of the backup at `url` to its owner.

    Describe the backup at `url` for a user whose own Unix account cannot read it.
    """
    user = authenticate_user(active, request)
    url = request.query.get("url", "").rstrip("/")
    requests = active.backup_reader.requests
    return await requests.await_result((user, url), lambda: _describe_backup(active, url, user))


async def _describe_backup(active: ActiveController, url: str, user: str) -> BackupDescription:
    backups = list_backups(url)
    roots = active.options.data_roots
    if not backups or backups[-1].url != url:
        raise InputError(f"url {url!r} is not of the form BACKUP_URL/JOB_ID/step-N")
    if not accounts.is_operator(active.coordinator.queue.registry, user):
        if not roots:
            raise InputError(describe_refusal(url, roots))
        for backup in backups:
            await _check_backup_owner(active, backup, "--resume-from", user)
    return await active.backup_reader.describe_backup(url, user)


async def _check_backup_owner(
    active: ActiveController, backup: BackupLocation, key: str, user: str
) -> None:
    """Raise `HTTPForbidden` unless `user` may use `backup`.

    The backup of a job that this cluster does not know belongs to the account that it names.
    """
    prefix = f"{key}: {backup.url} is another user's backup"
    advice = "Its owner can share the result of `export --full-state`"
    try:
        await check_owner(active, user, backup.job_id)
    except web.HTTPForbidden as error:
        raise web.HTTPForbidden(text=f"{prefix}: {error.text}. {advice}") from None
    except UnknownJobError:
        description = await active.backup_reader.describe_backup(backup.url, user)
        name = description.user
        owner = name and format_owner(name, description.account_id)
        if owner == active.coordinator.queue.registry.get_owner(user):
            return
        if name in (None, user):
            reason = "it names no current account, so only an operator can use it"
            raise web.HTTPForbidden(text=f"{prefix}: {reason}") from None
        raise web.HTTPForbidden(text=f"{prefix}: it belongs to {name}. {advice}") from None


BACKUP_ROUTES = (("GET", "/backup", get_backup),)
