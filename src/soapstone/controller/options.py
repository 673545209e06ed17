"""The configuration of a controller."""

from dataclasses import dataclass, field
from pathlib import Path

from soapstone.controller.timeouts import Timeouts

ETCD_QUOTA_BYTES = 8 * 2**30
"""The largest quota that etcd recommends. Its default is 2 GiB."""
ETCD_CHECK_SECONDS = 600
"""The interval at which etcd's leader compares the hashes of the members' databases."""


@dataclass(frozen=True, kw_only=True)
class EtcdOptions:
    """An etcd cluster: `endpoints` are URLs, and all keys start with `prefix`."""

    endpoints: tuple[str, ...]
    prefix: str = "/soapstone/"
    ca_file: Path | None = None
    certificate_file: Path | None = None
    key_file: Path | None = None
    user: str | None = None
    password: str | None = field(default=None, repr=False)
    timeout_seconds: float = 2.0


@dataclass(frozen=True, kw_only=True)
class ControllerOptions:
    """How one controller runs.

    Metadata is in `etcd`, or else in a SQLite file in `directory`. Nodes authenticate with
    `secret` and clients with `token`. Port 0 selects a free port; once the controller listens, it
    writes its URL to the file `address` in `directory`. A `host` other than loopback requires
    `certificate_file`, `key_file`, and `etcd` unless `is_embedded`. A new controller plans no job
    until `expected_node_count` nodes have joined, or nodes have stopped joining. Jobs' files must
    lie under `data_roots`; without any, only operators may submit jobs. With `awaits_client`, no
    worker starts before a client has submitted or resumed a job. If `is_embedded`, no node
    exists beside the expected ones, and `has_stored_replicas` says whether one has a replica.
    """

    directory: Path
    secret: str = field(repr=False)
    token: str = field(repr=False)
    host: str = "127.0.0.1"
    port: int = 0
    channel_port: int = 0
    etcd: EtcdOptions | None = None
    certificate_file: Path | None = None
    key_file: Path | None = None
    expected_node_count: int = 0
    awaits_client: bool = False
    is_embedded: bool = False
    has_stored_replicas: bool = False
    data_roots: tuple[str, ...] = ()
    rack_uplink_gbit_s: float | None = None
    round_trip_ms: float = 0.1
    timeouts: Timeouts = field(default_factory=Timeouts)
