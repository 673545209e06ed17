"""The configuration of one node."""

import msgspec


class NodeOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Arguments of `run_node`. None selects the default.

    `directory` holds the node's identity and chunk store. `controllers` are the "host:port"
    addresses at which the controllers accept nodes. `name` defaults to the one on disk, or at first
    to the machine's host name; `host` to the machine id. `cores` is a tuple of CPU ids to pin
    threads to, or a number of unpinned threads; the default is every CPU available.
    `memory_bytes` limits all of the node's processes together, and `disk_bytes` is the space that
    plans may use. The chunk store listens on `bind_host` and `port` (0: any); the default is the
    interface that reaches the controller, and `advertise_host` to `bind_host`. A `store_only`
    node serves its stored chunks and runs no worker.
    """

    directory: str
    controllers: tuple[str, ...]
    secret: str
    name: str | None = None
    host: str | None = None
    rack: str | None = None
    cores: tuple[int, ...] | int | None = None
    memory_bytes: int | None = None
    disk_bytes: int | None = None
    bind_host: str | None = None
    advertise_host: str | None = None
    port: int = 0
    store_only: bool = False
