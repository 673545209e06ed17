"""Keeps the fields of a job that a client of an earlier release drops when it updates the job."""

from typing import Any

import msgspec
from msgspec.structs import replace

from soapstone.protocol.api import Specification
from soapstone.spec.job import Job, SampleSource, TokenFile

_ADDED_FIELDS = (
    ("gradient_version",),
    ("data", "patterns_hash"),
    ("mixture", "earlier_interrupted_count"),
    ("model", "ancestors"),
    ("model", "restated_keys"),
    ("initial_state", "ancestors"),
)
"""The paths in `Job` of the fields that version 3 of the messages has added."""


def restore_omitted_fields(
    body: bytes, sent: Specification, stored: Specification
) -> Specification:
    """Return `sent` with the `stored` values of the added fields that its JSON `body` lacks."""
    fields = _split_object(_split_object(body)["job"])
    job = sent.job
    for path in _ADDED_FIELDS:
        job = _restore_field(fields, job, stored.job, path)
    if b'"excerpt_hashes"' not in body:
        job = _restore_excerpt_hashes(job, stored.job)
    return replace(sent, job=job)


def _restore_excerpt_hashes(sent: Job, stored: Job) -> Job:
    """Each token file has this field, also a removed one in the mixture."""
    files = [*stored.data.files]
    for source in stored.mixture.sources if stored.mixture else ():
        files += [file for file in source.files if isinstance(file, TokenFile)]
    hashes = {(item.file.url, item.file.fingerprint): item.file.excerpt_hashes for item in files}
    if not any(hashes.values()):
        return sent

    def restore_file(item: TokenFile) -> TokenFile:
        values = hashes.get((item.file.url, item.file.fingerprint), b"")
        return replace(item, file=replace(item.file, excerpt_hashes=values))

    def restore_source(source: SampleSource) -> SampleSource:
        items = (item if isinstance(item, int) else restore_file(item) for item in source.files)
        return replace(source, files=tuple(items))

    data = replace(sent.data, files=tuple(map(restore_file, sent.data.files)))
    mixture = sent.mixture and replace(
        sent.mixture, sources=tuple(map(restore_source, sent.mixture.sources))
    )
    return replace(sent, data=data, mixture=mixture)


def _restore_field(
    fields: dict[str, msgspec.Raw], sent: Any, stored: Any, path: tuple[str, ...]
) -> Any:
    name, sent_value, stored_value = path[0], getattr(sent, path[0]), getattr(stored, path[0])
    if len(path) == 1:
        return sent if name in fields else replace(sent, **{name: stored_value})
    if sent_value is None or stored_value is None:
        return sent
    value = _restore_field(_split_object(fields[name]), sent_value, stored_value, path[1:])
    return replace(sent, **{name: value})


def _split_object(data: bytes | msgspec.Raw) -> dict[str, msgspec.Raw]:
    return msgspec.json.decode(data, type=dict[str, msgspec.Raw])
