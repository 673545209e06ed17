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
    """How one controller runs."""

    # Its files. Once it listens, it writes its URL to the file `address` there.
    directory: Path
    # What nodes authenticate with.
    secret: str = field(repr=False)
    # What the operator's clients authenticate with.
    token: str = field(repr=False)
    # The address to listen on. Any but loopback requires `certificate_file`, `key_file`, and `etcd`
    # unless `is_embedded`.
    host: str = "127.0.0.1"
    # The port of the HTTP API. 0 selects a free one.
    port: int = 0
    # The port that nodes join at. 0 selects a free one.
    channel_port: int = 0
    # The metadata store. None selects a SQLite file in `directory`.
    etcd: EtcdOptions | None = None
    # The TLS certificate of the HTTP API.
    certificate_file: Path | None = None
    # The key of that certificate.
    key_file: Path | None = None
    # A new controller plans no job until this many nodes have joined, or joins have stopped.
    expected_node_count: int = 0
    # True if no worker starts before a client has submitted or resumed a job.
    awaits_client: bool = False
    # True if no node exists beside the expected ones.
    is_embedded: bool = False
    # Whether one of the nodes has a replica of the metadata. If that is unknown, no command is
    # accepted until one has.
    has_stored_replicas: bool | None = None
    # Where jobs' files must lie. Without any, only operators may submit jobs.
    data_roots: tuple[str, ...] = ()
    # The bandwidth between racks, for the planner.
    rack_uplink_gbit_s: float | None = None
    # The latency between nodes, for the planner.
    round_trip_ms: float = 0.1
    # The controller's timeouts.
    timeouts: Timeouts = field(default_factory=Timeouts)
