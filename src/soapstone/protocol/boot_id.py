"""The random id that the kernel chooses at each boot."""

from contextlib import suppress
from pathlib import Path

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_VERSION_PATH = Path("/proc/version")
_GVISOR_BUILD = "#1 SMP Sun Jan 10 15:06:54 PST 2016"


def read_boot_id() -> str | None:
    """Return the boot id, or None if the kernel does not provide one."""
    try:
        return _BOOT_ID_PATH.read_text().strip()
    except OSError:
        return None


def has_kernel_boot_id() -> bool:
    """Return False if the boot id is a container's own.

    LXC and systemd-nspawn mount a file over it. gVisor emulates it, and has a constant build date.
    """
    with suppress(OSError):
        is_mounted = _BOOT_ID_PATH.stat().st_dev != _BOOT_ID_PATH.parent.stat().st_dev
        return not is_mounted and _GVISOR_BUILD not in _VERSION_PATH.read_text()
    return True
