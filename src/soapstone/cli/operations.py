"""Commands that set up a real cluster and check it: `init` and `doctor`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from soapstone.cli import options
from soapstone.cli.connection import create_client
from soapstone.controller.options import EtcdOptions
from soapstone.operations.site import Site
from soapstone.spec.errors import InputError
from soapstone.spec.terminal_text import escape_cell


def _build_etcd_file_option(variable: str, description: str) -> object:
    return typer.Option(envvar=variable, exists=True, dir_okay=False, help=description)


def run_init(
    output: options.OutputPath,
    controllers: Annotated[
        list[str],
        typer.Option(
            "--controller", metavar="IP", help="A host for a controller and etcd. Give 1, 3 or 5."
        ),
    ],
    data_roots: Annotated[
        list[str],
        typer.Option(
            "--data-root", metavar="PATH|URL", help="Jobs may use files here. May be repeated."
        ),
    ],
    dns_names: Annotated[
        list[str] | None,
        typer.Option(
            "--dns-name", help="A name for the controllers' certificates. May be repeated."
        ),
    ] = None,
    port: Annotated[
        int, typer.Option(min=1024, max=65000, help="The API's port. The others follow it.")
    ] = Site.port,
    user: Annotated[str, typer.Option(help="The account that runs the services.")] = Site.user,
    executable: Annotated[Path, typer.Option(help="The servers' soapstone.")] = Site.executable,
    etcd_executable: Annotated[
        Path, typer.Option(help="The servers' etcd.")
    ] = Site.etcd_executable,
    config_directory: Annotated[
        Path, typer.Option(help="The servers' settings.")
    ] = Site.config_directory,
    state_directory: Annotated[
        Path, typer.Option(help="The servers' data.")
    ] = Site.state_directory,
) -> None:
    """Write a cluster's secrets, certificates, config and systemd units. A rerun keeps secrets."""
    from soapstone.operations.bundles import write_bundles

    site = Site(
        controllers=tuple(controllers),
        data_roots=tuple(data_roots),
        dns_names=tuple(dns_names or ()),
        port=port,
        user=user,
        executable=executable,
        etcd_executable=etcd_executable,
        config_directory=config_directory,
        state_directory=state_directory,
    )
    write_bundles(site, output)
    for address in controllers:
        print(f"copy {output}/controller-{address}/* to {config_directory} on {address}")
    print(f"copy {output}/node/* to {config_directory} on every node")
    print(f"enable the units there, then run: . {output}/operator.sh && soapstone doctor")


def run_etcd_member(
    executable: Path,
    etcd: Annotated[str, typer.Option(metavar="URLS", help="Every member of etcd.")],
    peer_port: Annotated[int, typer.Option(help="The port between the members.")],
    url: Annotated[str, typer.Option(envvar="ETCD_LISTEN_CLIENT_URLS", help="This member.")],
    directory: Annotated[Path, typer.Option(envvar="ETCD_DATA_DIR", help="This member's data.")],
    ca_file: Annotated[Path, _build_etcd_file_option("ETCD_TRUSTED_CA_FILE", "The authority.")],
    certificate_file: Annotated[Path, _build_etcd_file_option("ETCD_CERT_FILE", "A certificate.")],
    key_file: Annotated[Path, _build_etcd_file_option("ETCD_KEY_FILE", "Its private key.")],
) -> None:
    """Become the etcd at EXECUTABLE once that is safe. The units of `init` run this command."""
    from soapstone.local.etcd import build_check_argument
    from soapstone.local.etcd_gate import wait_for_start
    from soapstone.local.roles import configure_logging

    configure_logging()
    etcd_options = EtcdOptions(
        endpoints=tuple(etcd.split(",")),
        ca_file=ca_file,
        certificate_file=certificate_file,
        key_file=key_file,
    )
    wait_for_start(etcd_options, url, peer_port, directory)
    # etcd refuses a setting that has both a flag and a variable, under either of its names.
    old_interval = os.environ.pop("ETCD_EXPERIMENTAL_CORRUPT_CHECK_TIME", None)
    interval = os.environ.pop("ETCD_CORRUPT_CHECK_TIME", old_interval)
    os.execv(executable, [str(executable), build_check_argument(str(executable), interval)])


def run_doctor(
    address: options.Address = None,
    ca_file: options.CaFile = None,
    etcd: Annotated[
        str | None,
        typer.Option(envvar="ETCDCTL_ENDPOINTS", metavar="URLS", help="Every member of etcd."),
    ] = None,
    etcd_ca_file: Annotated[
        Path | None, _build_etcd_file_option("ETCDCTL_CACERT", "The certificate authority of etcd.")
    ] = None,
    etcd_certificate_file: Annotated[
        Path | None, _build_etcd_file_option("ETCDCTL_CERT", "A client certificate for etcd.")
    ] = None,
    etcd_key_file: Annotated[
        Path | None, _build_etcd_file_option("ETCDCTL_KEY", "Its private key.")
    ] = None,
    as_json: options.AsJson = False,
) -> None:
    """Check etcd, controllers, witnesses, nodes, ports, disks and copies. Exit with 1 on errors."""
    from soapstone.operations.doctor import examine_cluster

    client = create_client(address, ca_file)
    if (etcd_certificate_file is None) != (etcd_key_file is None):
        raise InputError("--etcd-certificate-file and --etcd-key-file must be given together")
    etcd_options = None
    if etcd:
        etcd_options = EtcdOptions(
            endpoints=tuple(url.strip() for url in etcd.split(",")),
            ca_file=etcd_ca_file,
            certificate_file=etcd_certificate_file,
            key_file=etcd_key_file,
        )
    findings = examine_cluster(client, str(address), ca_file, etcd_options)
    if as_json:
        options.print_json(findings)
    else:
        for finding in findings:
            print(f"{finding.level:<8} {finding.check:<12} {escape_cell(finding.message)}")
    raise typer.Exit(int(any(finding.level == "error" for finding in findings)))
