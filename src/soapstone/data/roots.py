"""`data_roots`: the directories and URL prefixes that a cluster may read and write."""

import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from soapstone.spec.errors import DataUnavailableError, InputError
from soapstone.spec.input_files import iterate_input_files
from soapstone.spec.job import JOB_ID_PATTERN, Job
from soapstone.spec.size_limits import check_size

# fsspec chains file systems at "::", and servers differ in how they read the others.
_AMBIGUOUS_PATH = re.compile(r"(^|/)\.\.([/;]|$)|\\|%2[ef5]|%5c|[\x00-\x1f]", re.IGNORECASE)

_PROTOCOL = re.compile(r"[a-z][a-z0-9+]*://")
_USER_INFO = re.compile(r"://[^/]*@")

# A job's backup, or the staging directory of one.
_BACKUP_DIRECTORY = re.compile(rf"/({JOB_ID_PATTERN})(?:/\.?)*/(?:step-\d+|\.export-[^/]*)(?=/|$)")
# Each backup in a path has a copy of that path, and its own checks.
MAX_NESTED_BACKUPS = 8

_process_roots: tuple[str, ...] = ()
# Maps each path that `open_directory` has yielded to the path that it was given.
_open_directories: dict[str, str] = {}


class BackupLocation(NamedTuple):
    """The directory `BACKUP_URL/JOB_ID/step-N`."""

    url: str
    job_id: str


def list_backups(url: str) -> list[BackupLocation]:
    """Return the backups that contain `url`, from its text alone, without resolving links."""
    text = unquote(url) if is_url(url) else url
    if not (matches := list(_BACKUP_DIRECTORY.finditer(text))):
        return []
    check_size(f"the path {url[:100]}...", len(matches), MAX_NESTED_BACKUPS, "backup directories")
    return [BackupLocation(text[: match.end()], match[1]) for match in matches]


def is_url(name: str) -> bool:
    """Return whether `name` starts with a protocol, as in `s3://`."""
    return _PROTOCOL.match(name) is not None


def is_s3_url(name: str) -> bool:
    """Return whether `name` is a URL that s3fs opens."""
    return name.startswith(("s3://", "s3a://"))


def parse_root(text: str) -> str:
    """Return the operator's `text` as an absolute directory or a URL prefix."""
    text = text.removeprefix("file://")
    if not is_url(text):
        return str(Path(text).absolute())
    if not re.fullmatch(r"[a-z0-9+]+://[^/?#]+[^?#]*", text) or "::" in text:
        raise InputError(f"data root {text!r} must name a host or bucket, without a query")
    return text


def is_under_roots(url: str, roots: Sequence[str], descriptor: int | None = None) -> bool:
    """Return whether `url`, or its open `descriptor`, is in one of `roots`, with links resolved.

    No link may lead into a backup, because its owner is checked from the text of `url`.
    """
    if is_url(url):
        location = url.partition("?")[0] if url.startswith("http") else url
        if "::" in url or _AMBIGUOUS_PATH.search(unquote(location)):
            return False
        return any(_has_prefix(location, root) for root in roots)
    if not url.startswith("/") or "\0" in url:
        return False
    path = os.path.realpath(url if descriptor is None else f"/proc/self/fd/{descriptor}")
    try:
        resolved_backups, named_backups = list_backups(path), list_backups(url)
    except InputError:
        return False
    for backup in resolved_backups:
        if backup not in [(os.path.realpath(item.url), item.job_id) for item in named_backups]:
            return False
    # Likely roots come first, so that another root's hung file system is not touched.
    directories = sorted(
        (root for root in roots if not is_url(root)),
        key=lambda root: not (_has_prefix(path, root) or _has_prefix(url, root)),
    )
    return any(
        _has_prefix(path, root) or _has_prefix(path, os.path.realpath(root)) for root in directories
    )


def restrict_process(roots: tuple[str, ...]) -> None:
    """Confine the input files and backups of this process to `roots`, unless that is empty."""
    global _process_roots
    _process_roots = roots


def get_process_roots() -> tuple[str, ...]:
    """Return the roots that this process is confined to, for passing to a child."""
    return _process_roots


def check_access(url: str) -> None:
    """Raise InputError if this process may not open `url`."""
    if _process_roots and not is_under_roots(_restore_path(url), _process_roots):
        raise InputError(describe_refusal(url, _process_roots))


def check_descriptor(descriptor: int, url: str) -> None:
    """Check the file that was opened, because a link may have changed since `check_access`."""
    if _process_roots and not is_under_roots(_restore_path(url), _process_roots, descriptor):
        raise InputError(describe_refusal(url, _process_roots))


def check_redirect(url: str, target: str) -> None:
    """Raise DataUnavailableError if this process may not follow a redirect of `url` to `target`.

    That error does not fail the job, because `target` may be a temporary maintenance page.
    """
    if not _process_roots:
        return
    job_ids = {backup.job_id for backup in list_backups(url)}
    enters_backup = any(backup.job_id not in job_ids for backup in list_backups(target))
    if enters_backup or not (is_url(target) and is_under_roots(target, _process_roots)):
        raise DataUnavailableError(
            f"{url.partition('?')[0]!r} redirects to {target.partition('?')[0]!r}, which is in a "
            f"job's backup or outside the cluster's data_roots ({_format_roots(_process_roots)})"
        )


@contextmanager
def open_directory(path: Path) -> Iterator[Path]:
    """Check the directory `path`, which is no link, and yield a path that no link can redirect."""
    descriptor = os.open(path, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW)
    name = f"/proc/self/fd/{descriptor}"
    try:
        check_descriptor(descriptor, str(path))
        _open_directories[name] = str(path)
        yield Path(name)
    finally:
        _open_directories.pop(name, None)
        os.close(descriptor)


def is_open_directory(path: Path) -> bool:
    """Return whether `path` is from `open_directory`. Resolving it would undo its protection."""
    return str(path) in _open_directories


def _restore_path(url: str) -> str:
    for name, path in _open_directories.items():
        if _has_prefix(url, name):
            return path + url.removeprefix(name)
    return url


def _has_prefix(location: str, root: str) -> bool:
    return f"{location}/".startswith(root.rstrip("/") + "/")


def _format_roots(roots: Sequence[str]) -> str:
    """Return `roots` for an error message that any user may see, without their passwords."""
    return ", ".join(_USER_INFO.sub("://REDACTED@", root) for root in roots)


def describe_refusal(url: str, roots: Sequence[str]) -> str:
    """Return the error message for a `url` that is outside `roots`."""
    listed = _format_roots(roots) or "none; an operator sets them with --data-root"
    suffix = "" if is_url(url) or not roots else ", or is a symbolic link into a job's backup"
    return f"{url!r} is outside the cluster's data_roots ({listed}){suffix}"


def iterate_job_urls(job: Job) -> Iterator[tuple[str, str]]:
    """Yield the job file's key and the URL of everything that nodes read or write for `job`."""
    model = job.model
    backup_url = job.checkpoint.backup_url
    has_unstored_tokenizer = model.tokenizer not in (None, "bytes") and not model.attachments
    # Only a backup makes a node look for the small files that metadata version 1 did not store.
    reads_small_files = backup_url is not None and (has_unstored_tokenizer or not model.sources)
    for key, file in iterate_input_files(job):
        if key != "model.init_from" or job.start_step == 0 or reads_small_files:
            yield key, file.url
    if backup_url is not None:
        yield "checkpoint.backup_url", backup_url
        if has_unstored_tokenizer:
            yield "model.tokenizer", str(model.tokenizer)
