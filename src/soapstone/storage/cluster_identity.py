"""The cluster that a node's directory belongs to.

A cluster is recognized by its id, which is in its metadata. After a loss of the metadata, it is
recognized by its secret.
"""

import hmac
import secrets
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.atomic_files import write_json
from soapstone.protocol.identity import CLUSTER_FILE_NAME


class ClusterIdentity(msgspec.Struct, frozen=True):
    """The content of the cluster file. `log_id` is the metadata's at the first join, if known."""

    cluster_id: str
    secret_hash: str
    log_id: str = ""


class ClusterIdentityFile:
    """The cluster file in `directory`, whose node runs with `secret`.

    Without a valid file, `identity` is a new one. `refusal` is set for one session after a
    controller has found that the directory is another cluster's.
    """

    def __init__(self, directory: Path, secret: str) -> None:
        self.refusal: str | None = None
        self._path = directory / CLUSTER_FILE_NAME
        self._secret_hash = hmac.digest(secret.encode(), b"node directory", "sha256").hex()
        self._stored: ClusterIdentity | None = None
        with suppress(OSError, ValueError):
            self._stored = msgspec.json.decode(self._path.read_bytes(), type=ClusterIdentity)
        self.identity = self._stored or ClusterIdentity(secrets.token_hex(8), self._secret_hash)

    @property
    def is_stored(self) -> bool:
        """Whether the directory names a cluster that it has joined."""
        return self._stored is not None

    @property
    def has_other_secret(self) -> bool:
        """Whether the directory last joined a cluster with another secret."""
        return self.identity.secret_hash != self._secret_hash

    def record_join(self, cluster_id: str, log_id: str = "") -> bool:
        """Store that `cluster_id` has accepted the node. Return False if the disk fails."""
        if self._stored is not None and self._stored.cluster_id == cluster_id:
            log_id = self._stored.log_id  # A later log may only stand in for lost metadata.
        self.identity = ClusterIdentity(cluster_id, self._secret_hash, log_id)
        with suppress(OSError):
            if self.identity != self._stored or not self._path.exists():
                write_json(self._path, self.identity, mode=0o600)
                self._stored = self.identity
            return True
        return False
