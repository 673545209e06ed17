"""Content hashes that identify jobs, blobs and tokens."""

import hashlib
import re
from collections.abc import Sequence

CLUSTER_FILE_NAME = "cluster_identity.json"
"""The file in a node's directory that names its cluster."""
MISCOMPUTATION_FILE_NAME = "miscomputation.json"
"""The file in a node's directory with its last report of a miscomputation."""
JOB_ID_PREFIX = "job-"
OPERATOR = "operator"
"""The user name of the token that the controllers are started with."""
_TIMELINE_SUFFIX = re.compile(r"(?<=^job-[0-9a-f]{12})-([0-9a-f]+)$")


def hash_bytes(data: bytes) -> str:
    """Return a 128-bit hash of `data` in hexadecimal."""
    return hashlib.blake2b(data, digest_size=16).hexdigest()


def hash_token(token: str) -> str:
    """Return what is stored of a token. Tokens are 256 random bits, so a fast hash suffices."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def format_owner(user: str, account_id: int | None) -> str:
    """Return what identifies an account among all that have ever had the name `user`."""
    return user if account_id is None else f"{user}#{account_id}"


def derive_job_id(idempotency_key: str, owner: str = OPERATOR) -> str:
    """Return the id of the job that `owner` submits with `idempotency_key`, without a timeline."""
    prefix = b"" if owner == OPERATOR else b"\xff" + owner.encode() + b"\xff"
    return JOB_ID_PREFIX + hash_bytes(prefix + idempotency_key.encode())[:12]


def get_timeline(job_id: str) -> int:
    """Return the timeline in `job_id`, which is 0 until the first `recover --accept-loss`."""
    match = _TIMELINE_SUFFIX.search(job_id)
    return int(match[1], 16) if match else 0


def replace_timeline(job_id: str, timeline: int) -> str:
    """Return the id that the owner and the idempotency key of `job_id` have in `timeline`."""
    base_id = _TIMELINE_SUFFIX.sub("", job_id)
    return f"{base_id}-{timeline:x}" if timeline else base_id


def list_later_ids(timelines: Sequence[int], job_id: str) -> list[str]:
    """Return the ids that the successors of `job_id` would have in `timelines`, oldest first."""
    own_timeline = get_timeline(job_id)
    start = timelines.index(own_timeline) + 1 if own_timeline in timelines else 0
    return [replace_timeline(job_id, timeline) for timeline in timelines[start:]]
