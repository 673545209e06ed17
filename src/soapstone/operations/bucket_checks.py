"""Checks that S3 removes the incomplete uploads that a killed writer of a backup leaves."""

from collections.abc import Iterable
from contextlib import suppress

from soapstone.data.filesystems import find_filesystem
from soapstone.data.roots import is_s3_url
from soapstone.operations.findings import Finding, report_items


def check_lifecycle_rules(backup_urls: Iterable[str]) -> list[Finding]:
    """Return a warning for those of `backup_urls` on S3 that are not known to have such a rule."""
    problems = []
    for url in sorted(filter(is_s3_url, set(backup_urls))):
        try:
            if not _has_abort_rule(url):
                problems.append(url)
        except Exception as error:  # s3fs may be missing, and botocore raises its own exceptions.
            problems.append(f"{url} (cannot read its bucket's rules: {error})")
    title = "no lifecycle rule AbortIncompleteMultipartUpload found for"
    return report_items("backups", "warning", title, problems)


def _has_abort_rule(url: str) -> bool:
    filesystem, path = find_filesystem(url)
    bucket, _, prefix = f"{path}/".partition("/")
    rules = []
    with suppress(FileNotFoundError):
        rules = filesystem.call_s3("get_bucket_lifecycle_configuration", Bucket=bucket)["Rules"]
    return any(
        prefix.startswith(rule.get("Filter", rule).get("Prefix", ""))
        for rule in rules
        if rule["Status"] == "Enabled" and "AbortIncompleteMultipartUpload" in rule
    )
