"""Identifies the machine of a node whose operator has not named its host."""

import socket
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from soapstone.protocol.boot_id import has_kernel_boot_id, read_boot_id
from soapstone.protocol.identity import hash_bytes
from soapstone.spec.errors import InputError

_UTS_NAMESPACE_PATH = Path("/proc/self/ns/uts")
_INITIAL_UTS_NAMESPACE_INODE = 0xEFFFFFFE  # Linux's PROC_UTS_INIT_INO


class Host(NamedTuple):
    """A machine, the `boot_id` of its kernel, and whether this process is in a container."""

    name: str
    boot_id: str | None = None
    is_container: bool = False


def identify_host() -> Host:
    """Return the machine of this process.

    Containers share their machine's boot id, and have host names and machine ids of their own.
    Virtual machines that were restored from one snapshot share a boot id too, so the host name
    counts wherever it is the machine's. Raises InputError in a container that hides the boot id.
    """
    if not has_kernel_boot_id():
        raise InputError(
            "this container hides its machine's boot id, so both copies of a step could end up on"
            " one machine. Pass --host with a name that is the same for all nodes of the machine"
        )
    if (boot_id := read_boot_id()) is None:
        return Host(socket.gethostname())
    is_container = False
    with suppress(OSError):  # Linux may be built without namespaces.
        is_container = _UTS_NAMESPACE_PATH.stat().st_ino != _INITIAL_UTS_NAMESPACE_INODE
    prefix = "kernel" if is_container else socket.gethostname()
    return Host(f"{prefix}-{hash_bytes(boot_id.encode())[:12]}", boot_id, is_container)
