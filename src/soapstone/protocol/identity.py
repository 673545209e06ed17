"""Content hashes that identify jobs, blobs, tokens and the mathematics of a job."""

import hashlib

import msgspec

from soapstone.spec.job import Job

NON_MATHEMATICAL_KEYS = ("name", "checkpoint", "resources")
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


def hash_mathematics(job: Job) -> str:
    """Hash everything that affects the result of `job`. Files count by content, not by URL."""
    fields = msgspec.to_builtins(job)
    for key in NON_MATHEMATICAL_KEYS:
        del fields[key]
    del fields["model"]["tokenizer"]
    return hash_bytes(msgspec.json.encode(_remove_locations(fields), order="sorted"))


def _remove_locations(value: object) -> object:
    if isinstance(value, dict):
        ignored = ("url", "version", "content_hash") if "fingerprint" in value else ("url",)
        return {key: _remove_locations(item) for key, item in value.items() if key not in ignored}
    if isinstance(value, list | tuple):
        return [_remove_locations(item) for item in value]
    return value
