"""A replacement for /proc and /sys, with the CPU numbering of typical servers."""

import os

from soapstone.node import cgroups

TOPOLOGIES = {
    # 2 x 32 cores with 2 NUMA domains a socket and 8 cores an L3 cache. CPU n + 64 is n's sibling.
    "epyc": [(n % 64 // 32, n % 64 // 16, n % 64 // 8, n % 64) for n in range(128)],
    # 2 x 16 cores, whose CPU numbers alternate between the sockets.
    "xeon": [(n % 2, n % 2, n % 2, n % 32) for n in range(64)],
    # A virtual machine of 4 cores, with adjacent siblings.
    "cloud": [(0, 0, 0, n // 2) for n in range(8)],
    # A virtual machine that has a socket for each CPU.
    "qemu": [(n, 0, n, n) for n in range(16)],
}
"""The socket, NUMA domain, cache and core of each CPU."""


class SystemFiles:
    """Makes the product read the system's files from `root`, which starts empty."""

    def __init__(self, root, monkeypatch):
        self._root = root
        self._monkeypatch = monkeypatch
        monkeypatch.setattr(cgroups, "SYSTEM_ROOT", root)

    def write_files(self, contents):
        for name, content in contents.items():
            (self._root / name).parent.mkdir(parents=True, exist_ok=True)
            (self._root / name).write_text(f"{content}\n")

    def set_topology(self, name):
        """Describe and allow all CPUs of `TOPOLOGIES[name]`, and return that entry."""
        cpus = TOPOLOGIES[name]
        for cpu_id, (socket_id, numa_domain, cache_id, _) in enumerate(cpus):
            siblings = [str(other) for other, entry in enumerate(cpus) if entry == cpus[cpu_id]]
            files = {
                "topology/physical_package_id": socket_id,
                "topology/thread_siblings_list": ",".join(siblings),
                "cache/index3/id": cache_id,
                f"node{numa_domain}": "",
            }
            prefix = f"sys/devices/system/cpu/cpu{cpu_id}"
            self.write_files({f"{prefix}/{key}": value for key, value in files.items()})
        self._monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(len(cpus))))
        return cpus
