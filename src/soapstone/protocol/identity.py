"""Content hashes that identify jobs, blobs and tokens."""

import hashlib

CLUSTER_FILE_NAME = "cluster_identity.json"
"""The file in a node's directory that names its cluster."""
MISCOMPUTATION_FILE_NAME = "miscomputation.json"
"""The file in a node's directory with its last report of a miscomputation."""
JOB_ID_PREFIX = "job-"
OPERATOR = "operator"
"""The user name of the token that the controllers are started with."""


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
    """Return the id of the job that the account `owner` submits with `idempotency_key`."""
    prefix = b"" if owner == OPERATOR else b"\xff" + owner.encode() + b"\xff"
    return JOB_ID_PREFIX + hash_bytes(prefix + idempotency_key.encode())[:12]
