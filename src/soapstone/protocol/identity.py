"""Content hashes that identify jobs, blobs and tokens."""

import hashlib

JOB_ID_PREFIX = "job-"
OPERATOR = "operator"
"""The user name of the token that the controllers are started with."""


def hash_bytes(data: bytes) -> str:
    """Return a 128-bit hash of `data` in hexadecimal."""
    return hashlib.blake2b(data, digest_size=16).hexdigest()


def hash_token(token: str) -> str:
    """Return what is stored of a token. Tokens are 256 random bits, so a fast hash suffices."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def derive_job_id(idempotency_key: str, user: str = OPERATOR) -> str:
    """Return the id of the job that `user` submits with `idempotency_key`."""
    prefix = b"" if user == OPERATOR else b"\xff" + user.encode() + b"\xff"
    return JOB_ID_PREFIX + hash_bytes(prefix + idempotency_key.encode())[:12]
