"""The configuration of one node."""

import msgspec

from soapstone.protocol.messages import DEFAULT_GRACE_SECONDS

DEFAULT_IO_TIMEOUT_SECONDS = 20.0


class NodeOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Arguments of `run_node`. None selects the default.

    Attributes:
        directory: Holds the node's identity and chunk store.
        controllers: The URL of each controller's HTTP API.
        secret: The cluster secret.
        ca_file: The certificate authority of controllers that use TLS.
        name: Defaults to the name on disk, or at first to the machine's host name.
        host: Nodes of one host never hold both copies of a chunk. Defaults to
            `identify_host`.
        rack: The two copies of a chunk are in different racks where possible.
        cores: CPU ids to pin the kernels' threads to, or a number of unpinned threads. Other
            threads may use the SMT siblings of those CPUs too. Defaults to every available CPU.
        memory_bytes: Limits all of the node's processes together. Defaults to 90% of the
            machine's memory.
        disk_bytes: The space that plans may use. Defaults to the store's size plus free space.
        disk_fraction: `disk_bytes` rises to this fraction of that sum when space is freed.
        network_gbit_s: Defaults to what the node measures after it has joined.
        bind_host: Where the store and workers listen. Defaults to the address of the interface
            that reaches the controller.
        advertise_host: Where other nodes connect. Defaults to the listening address.
        port: The store's port, or 0 for any. Workers listen on any port.
        store_only: Serve the stored chunks, and run no worker.
        may_be_witness: Offer to keep a replica of the metadata.
        worker_niceness: How far the worker lowers its priority below the agent's.
        io_timeout_seconds: A disk, store or connection without progress for this long has failed.
        grace_seconds: After SIGTERM, the node hands over its work and copies for up to this long.
        scrub_interval_seconds: The pause between two verifications of all stored chunks.
        replica_directory: Holds the replica of the metadata. Defaults to `directory`.
        replica_reserve_bytes: The space that a witness allocates for writes on a full disk.
    """

    directory: str
    controllers: tuple[str, ...]
    secret: str
    ca_file: str | None = None
    name: str | None = None
    host: str | None = None
    rack: str | None = None
    cores: tuple[int, ...] | int | None = None
    memory_bytes: int | None = None
    disk_bytes: int | None = None
    disk_fraction: float | None = None
    network_gbit_s: float | None = None
    bind_host: str | None = None
    advertise_host: str | None = None
    port: int = 0
    store_only: bool = False
    may_be_witness: bool = True
    worker_niceness: int = 0
    io_timeout_seconds: float = DEFAULT_IO_TIMEOUT_SECONDS
    grace_seconds: float = DEFAULT_GRACE_SECONDS
    scrub_interval_seconds: float = 600.0
    replica_directory: str | None = None
    replica_reserve_bytes: int = 16 << 20
