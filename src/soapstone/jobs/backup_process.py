"""The process in which a controller reads one backup.

Standard input is a JSON array of data roots, a URL and block ids. The output is those blocks of the
backup's tokenizer, or without any ids a `BackupDescription`, or an error message.
With a job instead of block ids, the output is whether it continues the backup's sample order.
With null, the URL is a job's directory of backups, and the output is their steps.
"""

import re
import sys
import zlib

import msgspec

from soapstone.data.listing import list_directory
from soapstone.data.roots import check_access, restrict_process
from soapstone.data.tokenizer_files import read_tokenizer_files
from soapstone.jobs.backup import read_backup, read_manifest
from soapstone.jobs.continuation import is_continuation
from soapstone.protocol.api import BackupDescription
from soapstone.spec.attachments import split_files
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import Job


def _describe_backup(url: str) -> BackupDescription:
    backup = read_backup(url)
    manifest = read_manifest(url)
    return BackupDescription(
        backup.job, backup.step, backup.state, manifest.user, manifest.account_id
    )


def _list_steps(url: str) -> list[int]:
    names = (entry.name for entry in list_directory(url, may_be_absent=True))
    return [int(match[1]) for name in names if (match := re.fullmatch(r"step-(\d{1,18})", name))]


def _read_blocks(url: str, block_ids: set[str]) -> dict[str, bytes]:
    _, blocks = split_files(read_tokenizer_files(url))
    return {key: zlib.compress(block) for key, block in blocks.items() if key in block_ids}


def _continues_backup(url: str, job: Job) -> bool:
    manifest = read_manifest(url)
    return manifest.step == job.start_step and is_continuation(job, manifest.job)


def _serve_request(
    roots: tuple[str, ...], url: str, query: set[str] | Job | None
) -> BackupDescription | dict[str, bytes] | list[int] | bool | str:
    restrict_process(roots)
    try:
        check_access(url)
        if query is None:
            return _list_steps(url)
        if isinstance(query, Job):
            return _continues_backup(url, query)
        return _read_blocks(url, query) if query else _describe_backup(url)
    except (SoapstoneError, OSError) as error:
        return str(error)


if __name__ == "__main__":
    request = msgspec.json.decode(
        sys.stdin.buffer.read(), type=tuple[tuple[str, ...], str, set[str] | Job | None]
    )
    sys.stdout.buffer.write(msgspec.json.encode(_serve_request(*request)))
