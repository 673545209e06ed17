"""The nodes of one rack. Run `python -m benchmarks.lab_load.rack HOST PORT INDEX` for each.

HOST and PORT are the driver's `--host` and `--port`. Its barriers separate the phases.
"""

import argparse
import multiprocessing
from contextlib import suppress
from pathlib import Path

import msgspec

from benchmarks.aged_cluster import run_member
from benchmarks.lab_load.layout import TIMEOUT_SECONDS, Layout
from benchmarks.machine_group import Member
from soapstone.node.group import run_nodes
from soapstone.node.options import NodeOptions
from soapstone.node.zygote import prepare_kernels
from tests.support.controllers import SECRET

LOST_RACK_INDEX = 1
# Many nodes share a core. Agents must not starve behind other nodes' workers.
WORKER_NICENESS = 15


def run_rack(driver: Member, rack_index: int) -> None:
    """Prepare the rack's disks, and run its nodes until the rack's loss or the end."""
    layout = msgspec.convert(driver.pass_barrier(), Layout)
    directory = Path(layout.directory)
    names = layout.list_nodes(rack_index)
    layout.write_data()
    layout.write_ended_jobs(None, names)
    prepare_kernels()  # Fills the disk cache.
    addresses, authority = driver.pass_barrier()
    ca_path = directory / f"rack{rack_index}.crt"
    ca_path.write_text(authority)
    nodes = [
        NodeOptions(
            directory=str(directory / name),
            controllers=tuple(addresses),
            secret=SECRET,
            ca_file=str(ca_path),
            name=name,
            host=name,
            rack=f"rack{rack_index}",
            cores=1,
            memory_bytes=2**31,
            network_gbit_s=1.0,
            worker_niceness=WORKER_NICENESS,
        )
        for name in names
    ]
    log_path = directory / f"rack{rack_index}.log"
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=run_member, args=(log_path, run_nodes, nodes))
    process.start()
    try:
        driver.pass_barrier()  # The start of the users' commands.
        driver.pass_barrier()
        if rack_index == LOST_RACK_INDEX:
            process.kill()
        driver.pass_barrier()  # The end of the load.
        log = log_path.read_text()
        driver.pass_barrier([log.count("lost its controller"), log.count("Traceback")])
        with suppress(ConnectionError):
            driver.pass_barrier()  # The driver closes it once it has read the jobs' histories.
    finally:
        process.kill()  # The nodes end with it.


def main() -> None:
    """Join the driver."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name, value_type in (("host", str), ("port", int), ("index", int)):
        parser.add_argument(name, type=value_type)
    options = parser.parse_args()
    run_rack(Member(options.host, options.port, TIMEOUT_SECONDS), options.index)


if __name__ == "__main__":
    main()
