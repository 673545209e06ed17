"""Warns of an `eos_token_id` with which `document_attention` would separate nothing."""

from soapstone.data.token_source import TokenSource
from soapstone.spec.errors import warn_user
from soapstone.spec.job import Job

SCANNED_TOKENS = 1 << 22


def warn_of_absent_eos_token(job: Job) -> None:
    """Warn for each source whose first unindexed file has no `eos_token_id` near its start."""
    for part in job.data.list_parts() if job.document_attention else ():
        files = job.data.files[part.start_file : part.stop_file]
        token_file = next((item for item in files if item.index is None and item.token_count), None)
        if token_file is None or part.packing == "document":
            continue
        source = TokenSource(token_file, job.data.vocabulary_size, job.data.checked_at_ns)
        count = min(token_file.token_count, SCANNED_TOKENS)
        if not any(part.eos_token_id in tokens for _, tokens in source.scan_tokens(0, count)):
            warn_user(
                f"{part.table_key}.eos_token_id = {part.eos_token_id} does not occur in the first "
                f"{count:,} tokens of {token_file.file.url}, so data.document_attention treats "
                "them as one document"
            )
