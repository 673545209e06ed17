"""CPU topologies in the files and with the numbering that Linux gives them."""

from typing import NamedTuple

from soapstone.node import topology


class Topology(NamedTuple):
    """Counts for the whole machine. CPU i + `core_count` is the sibling of CPU i."""

    core_count: int
    socket_count: int = 1
    domain_count: int = 1
    cache_count: int = 1
    threads_per_core: int = 1
    alternates_sockets: bool = False


TWO_EPYCS = Topology(64, 2, 2, 8, 2)
TWO_EPYCS_IN_FOUR_DOMAINS_EACH = Topology(64, 2, 8, 8, 2)
TWO_XEONS = Topology(64, 2, 2, 2, 2, alternates_sockets=True)
ONE_SOCKET_FOR_EACH_VIRTUAL_CPU = Topology(8, 8, 1, 8)


def install_topology(monkeypatch, directory, machine, available_ids=None):
    """Make `machine` the one that this process sees, restricted to `available_ids`."""
    cpu_ids = range(machine.core_count * machine.threads_per_core)

    def get_part(cpu_id, part_count):
        core = cpu_id % machine.core_count
        if machine.alternates_sockets:
            return core % part_count
        return core * part_count // machine.core_count

    def format_sharers(cpu_id, part_count):
        part = get_part(cpu_id, part_count)
        return ",".join(str(other) for other in cpu_ids if get_part(other, part_count) == part)

    for cpu_id in cpu_ids:
        files = {
            "topology/physical_package_id": get_part(cpu_id, machine.socket_count),
            "topology/thread_siblings_list": format_sharers(cpu_id, machine.core_count),
            "cache/index3/shared_cpu_list": format_sharers(cpu_id, machine.cache_count),
            f"node{get_part(cpu_id, machine.domain_count)}/uevent": "",
        }
        for name, value in files.items():
            path = directory / f"cpu{cpu_id}" / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"{value}\n")
    monkeypatch.setattr(topology, "CPU_DIRECTORY", directory)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(available_ids or cpu_ids))
