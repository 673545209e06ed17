"""Aborts the S3 multipart uploads that killed writers of a backup have left."""

import logging
import re

logger = logging.getLogger(__name__)

_STEP_DIRECTORY = re.compile(r"step-(\d+)/")


def has_multipart_uploads(url: str) -> bool:
    """Return whether a killed writer can leave incomplete uploads at `url`."""
    return url.startswith(("s3://", "s3a://"))


def abort_incomplete_uploads(url: str, includes_earlier_steps: bool = False) -> bool:
    """Abort the uploads under the backup `url`, and return False if a later try may do more.

    A writer that is still running fails, and its backup is repeated.
    """
    if not has_multipart_uploads(url):
        return True
    from fsspec.core import url_to_fs

    try:
        filesystem, root = url_to_fs(url)
        job_root, _, step = root.rpartition("/step-")
        bucket, _, prefix = f"{job_root}/".partition("/")
        steps = range(0 if includes_earlier_steps else int(step), int(step) + 1)
        listing = filesystem.call_s3("list_multipart_uploads", Bucket=bucket, Prefix=prefix)
        for upload in listing.get("Uploads", ()):
            key, upload_id = upload["Key"], upload["UploadId"]
            if (match := _STEP_DIRECTORY.match(key, len(prefix))) and int(match[1]) in steps:
                filesystem.call_s3(
                    "abort_multipart_upload", Bucket=bucket, Key=key, UploadId=upload_id
                )
    except Exception as error:  # A backup is valid, also if the credentials do not allow this.
        logger.warning("cannot abort the incomplete uploads under %s: %r", url, error)
        return isinstance(error, PermissionError | FileNotFoundError)
    return True
