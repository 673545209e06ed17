"""Credentials that let a user read one job's chunks from the stores, without the cluster secret."""

import hmac

import msgspec

CREDENTIAL_SECONDS = 3600
GRANT_ID_LENGTH = 16


class ReadCredential(msgspec.Struct, frozen=True):
    """Until `expires_at`, `key` opens a read-only connection to any store.

    `ticket` names the one job that the connection may read, and the grant that it depends on.
    `expires_at` is in Unix seconds of the controller's clock, which stores follow instead of their
    own.
    """

    expires_at: int
    key: str
    ticket: str


def derive_grant_id(secret: str, owner: str, token_hash: str, is_operator: bool) -> str:
    """Return an id that changes when the account `owner` gets another token or role."""
    return _derive_key(secret, f"read grant {owner} {token_hash} {is_operator}")[:GRANT_ID_LENGTH]


def derive_credential(secret: str, job_id: str, expires_at: int, grant_id: str) -> ReadCredential:
    """Return the credential for `job_id`. The controller and every store derive the same one."""
    ticket = grant_id + _derive_key(secret, f"read ticket {expires_at} {job_id} {grant_id}")
    return ReadCredential(expires_at, derive_connection_key(secret, expires_at), ticket)


def derive_connection_key(secret: str, expires_at: int) -> str:
    """Return the `key` of the credentials that expire at `expires_at`."""
    return _derive_key(secret, f"read connection {expires_at}")


def _derive_key(secret: str, purpose: str) -> str:
    return hmac.digest(secret.encode(), purpose.encode(), "sha256").hex()
