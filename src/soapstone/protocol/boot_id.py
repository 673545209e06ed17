"""The random id that the kernel chooses at each boot."""

from pathlib import Path

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def read_boot_id() -> str | None:
    """Return the boot id, or None if the kernel does not provide one."""
    try:
        return _BOOT_ID_PATH.read_text().strip()
    except OSError:
        return None
