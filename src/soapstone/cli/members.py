"""Commands that run a cluster or one of its members: `local`, `controller` and `node`."""

import contextlib
import functools
import logging
import os
import shlex
import socket
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from soapstone.cli import options
from soapstone.cli.connection import TOKEN_VARIABLE
from soapstone.controller.options import ControllerOptions, EtcdOptions
from soapstone.controller.timeouts import Timeouts
from soapstone.data.roots import parse_root
from soapstone.node.options import DEFAULT_IO_TIMEOUT_SECONDS, NodeOptions
from soapstone.protocol.messages import DEFAULT_GRACE_SECONDS
from soapstone.protocol.node_names import format_node_name
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.settings import read_text_file

SECRET_VARIABLE = "SOAPSTONE_SECRET"
MIN_SECRET_LENGTH = 16
MAX_SECRET_BYTES = 1 << 20
DEFAULT_PORT = 7480
MAX_PORT = 65535
WATCH_SECONDS = 0.2

Directory = Annotated[
    Path, typer.Option("--directory", metavar="DIR", help="The directory for all state.")
]
SecretFile = Annotated[
    Path | None, typer.Option(help=f"A file with the cluster secret. Default: ${SECRET_VARIABLE}.")
]


DataRoots = Annotated[
    list[str] | None,
    typer.Option(
        "--data-root",
        metavar="DIR|URL",
        help="Where jobs' files may be. May be repeated. Default: only operators submit jobs.",
    ),
]


def _build_port_option(description: str) -> object:
    return typer.Option(min=0, max=MAX_PORT, help=description)


def _build_float_option(minimum: float, description: str) -> object:
    return typer.Option(min=minimum, max=1e9, callback=options.check_finite, help=description)


def _build_file_option(description: str) -> object:
    return typer.Option(exists=True, dir_okay=False, metavar="FILE", help=description)


def run_local(
    directory_path: Directory,
    node_count: options.NodeCount = None,
    core_count: options.CoresPerNode = None,
    memory_bytes: options.MemoryPerNode = None,
    controller_count: Annotated[
        int,
        typer.Option(
            "--controllers",
            min=1,
            max=9,
            help="The number of controllers. Several also start 3 etcd members.",
        ),
    ] = 1,
    port: Annotated[int, _build_port_option("The first controller's port. 0: any.")] = 0,
    data_roots: DataRoots = None,
) -> None:
    """Run a cluster on this machine until interrupted. DIR/cluster.json says how to reach it."""
    from soapstone.local.launcher import EmbeddedCluster
    from soapstone.local.machine import divide_machine
    from soapstone.outputs.directory import OutputDirectory

    _check_port_range(port, controller_count)
    directory = OutputDirectory(directory_path)
    shares = divide_machine(directory.state_path, node_count, core_count, memory_bytes)
    roots = tuple(map(parse_root, data_roots or ()))
    cluster = EmbeddedCluster(directory, shares, controller_count, port, roots)
    with contextlib.suppress(KeyboardInterrupt), directory, cluster:
        print(f"starting {shares.describe()}. Both copies of each step are on this machine's disk.")
        print(f"export SOAPSTONE_ADDRESS={cluster.address}")
        print(f"export {TOKEN_VARIABLE}=$(cat {shlex.quote(str(cluster.token_path))})", flush=True)
        cluster.wait_for_nodes(functools.partial(print, flush=True))
        print("ready; Ctrl-C stops the cluster", flush=True)
        while True:
            for description in cluster.list_new_exits():
                print(description, flush=True)
            cluster.check_running()
            time.sleep(WATCH_SECONDS)


def run_controller(
    context: typer.Context,
    directory: Directory,
    secret_file: SecretFile = None,
    token_file: Annotated[
        Path | None,
        typer.Option(help=f"A file with the operator's token. Default: ${TOKEN_VARIABLE}."),
    ] = None,
    bind: Annotated[
        str, typer.Option(help="The address to listen on. Any but loopback requires etcd and TLS.")
    ] = "127.0.0.1",
    port: Annotated[int, _build_port_option("The port of the HTTP API. 0: any.")] = DEFAULT_PORT,
    channel_port: Annotated[int, _build_port_option("The port for nodes. 0: any.")] = 0,
    certificate_file: Annotated[Path | None, _build_file_option("The TLS certificate.")] = None,
    key_file: Annotated[Path | None, _build_file_option("The TLS private key.")] = None,
    etcd: Annotated[
        str | None,
        typer.Option(
            metavar="URLS", help="Every member of etcd, with commas. Default: SQLite in DIR."
        ),
    ] = None,
    etcd_prefix: Annotated[str, typer.Option(help="The prefix of all keys.")] = EtcdOptions.prefix,
    etcd_ca_file: Annotated[
        Path | None, _build_file_option("The certificate authority of etcd.")
    ] = None,
    etcd_certificate_file: Annotated[
        Path | None, _build_file_option("A client certificate for etcd.")
    ] = None,
    etcd_key_file: Annotated[Path | None, _build_file_option("Its private key.")] = None,
    etcd_user: Annotated[str | None, typer.Option(help="An etcd user name.")] = None,
    etcd_password_file: Annotated[Path | None, _build_file_option("That user's password.")] = None,
    expected_node_count: Annotated[
        int, typer.Option("--expected-nodes", min=0, help="Nodes to await before the first plan.")
    ] = 0,
    rack_uplink_gbit_s: Annotated[
        float | None, _build_float_option(0.001, "A rack's uplink, for the planner.")
    ] = None,
    data_roots: DataRoots = None,
    silence_seconds: Annotated[
        float, _build_float_option(2, "A member that is silent for this long has failed.")
    ] = Timeouts().silence_seconds,
    stall_seconds: Annotated[
        float, _build_float_option(2, "A job without progress for this long is restarted.")
    ] = Timeouts().stall_seconds,
) -> None:
    """Run one controller of a real cluster."""
    from soapstone.controller import server
    from soapstone.local.roles import configure_logging

    etcd_names = [name for name in context.params if name.startswith("etcd_")]
    if etcd is None and (flags := options.list_given_options(context, *etcd_names)):
        raise InputError(f"{flags[0]} requires --etcd")
    if (etcd_user is None) != (etcd_password_file is None):
        raise InputError("--etcd-user and --etcd-password-file must be given together")
    if etcd_key_file is not None and etcd_certificate_file is None:
        raise InputError("--etcd-key-file requires --etcd-certificate-file")
    etcd_options = None
    if etcd is not None:
        etcd_options = EtcdOptions(
            endpoints=_split_list(etcd),
            prefix=etcd_prefix,
            ca_file=etcd_ca_file,
            certificate_file=etcd_certificate_file,
            key_file=etcd_key_file,
            user=etcd_user,
            password=read_text_file(etcd_password_file, MAX_SECRET_BYTES).strip()
            if etcd_password_file
            else None,
        )
    configure_logging()
    server.run_controller(
        ControllerOptions(
            directory=directory,
            secret=_read_secret("--secret-file", secret_file, SECRET_VARIABLE),
            token=_read_secret("--token-file", token_file, TOKEN_VARIABLE),
            host=bind,
            port=port,
            channel_port=channel_port,
            etcd=etcd_options,
            certificate_file=certificate_file,
            key_file=key_file,
            expected_node_count=expected_node_count,
            data_roots=tuple(map(parse_root, data_roots or ())),
            rack_uplink_gbit_s=rack_uplink_gbit_s,
            timeouts=Timeouts(silence_seconds=silence_seconds, stall_seconds=stall_seconds),
        )
    )


def run_node(
    directory: Directory,
    address: options.Address = None,
    ca_file: options.CaFile = None,
    secret_file: SecretFile = None,
    name: Annotated[
        str | None, typer.Option(help="The node's name. Default: the host name.")
    ] = None,
    host: Annotated[
        str | None,
        typer.Option(
            metavar="ID",
            help="The two copies of a step go to different hosts. Default: this machine.",
        ),
    ] = None,
    rack: Annotated[
        str | None, typer.Option(metavar="ID", help="Copies go to different racks, if possible.")
    ] = None,
    count: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=options.MAX_NODE_COUNT,
            help="The number of nodes. Default: those in DIR, or one for each socket.",
        ),
    ] = None,
    core_count: options.CoresPerNode = None,
    memory_bytes: options.MemoryPerNode = None,
    bind: Annotated[
        str | None,
        typer.Option(
            help="The address to listen on. Default: the one that reaches the controller."
        ),
    ] = None,
    advertise: Annotated[
        str | None, typer.Option(help="The address that other nodes use. Default: --bind.")
    ] = None,
    port: Annotated[int, _build_port_option("The first node's store port. 0: any.")] = 0,
    io_timeout_seconds: Annotated[
        float, _build_float_option(1, "A disk or peer without progress for this long has failed.")
    ] = DEFAULT_IO_TIMEOUT_SECONDS,
    grace_seconds: Annotated[
        float, _build_float_option(0, "After SIGTERM, hand over work and copies for this long.")
    ] = DEFAULT_GRACE_SECONDS,
) -> None:
    """Run one node of a real cluster, or several that share this host."""
    from soapstone.local import roles
    from soapstone.local.machine import choose_host_node_count, divide_machine
    from soapstone.node import agent
    from soapstone.node.processes import describe_exit

    if not address:
        raise InputError("no cluster given: pass --address or set SOAPSTONE_ADDRESS")
    count = choose_host_node_count(directory, count)
    _check_port_range(port, count)
    node_options = NodeOptions(
        directory=str(directory.absolute()),
        controllers=_split_list(address),
        ca_file=None if ca_file is None else str(ca_file.absolute()),
        secret=_read_secret("--secret-file", secret_file, SECRET_VARIABLE),
        name=name,
        host=host,
        rack=rack,
        bind_host=bind,
        advertise_host=advertise,
        port=port,
        io_timeout_seconds=io_timeout_seconds,
        grace_seconds=grace_seconds,
    )
    shares = divide_machine(directory, count, core_count, memory_bytes)
    roles.configure_logging()
    if count == 1:
        agent.run_node(shares.build_node(0, node_options).options)
        return
    nodes = [shares.build_node(i, _build_indexed_options(node_options, i)) for i in range(count)]
    failures: dict[int, str] = {}

    def record_failure(event: roles.NodeEvent) -> None:
        failures.pop(event.index, None)
        if event.exit_code:
            failure = f"{nodes[event.index].options.name} {describe_exit(event.exit_code)}"
            failures[event.index] = failure
            logging.error(failure)

    roles.run_local_nodes(nodes, record_failure, restarts_nodes=True)
    if failures:
        raise SoapstoneError("; ".join(failures.values()))


def _build_indexed_options(node_options: NodeOptions, index: int) -> NodeOptions:
    return replace(
        node_options,
        directory=f"{node_options.directory}/node{index}",
        name=format_node_name(node_options.name or socket.gethostname(), index),
        port=node_options.port and node_options.port + index,
    )


def _check_port_range(port: int, count: int) -> None:
    if port + count - 1 > MAX_PORT:
        raise InputError(f"--port {port}: {count} consecutive ports would exceed {MAX_PORT}")


def _split_list(text: str) -> tuple[str, ...]:
    return tuple(part.strip() for part in text.split(","))


def _read_secret(option: str, path: Path | None, variable: str) -> str:
    """Return the secret in `path`, or else in the environment `variable`.

    It is never an argument, because other users can read a process's arguments.
    """
    try:
        text = read_text_file(path, MAX_SECRET_BYTES) if path else os.environ.get(variable, "")
    except InputError as error:
        raise InputError(f"{option} {error}") from None
    secret = text.strip()
    if len(secret) < MIN_SECRET_LENGTH:
        source = f"{option} {path}" if path else f"{option} or {variable}"
        raise InputError(
            f"{source}: expected at least {MIN_SECRET_LENGTH} characters, such as the output of "
            "`openssl rand -hex 32`"
        )
    return secret
