"""The services of a site: systemd units, equivalent scripts, and their environment files."""

from collections.abc import Mapping

from soapstone.controller.options import ETCD_QUOTA_BYTES
from soapstone.operations.site import Site, format_url
from soapstone.protocol.messages import DEFAULT_GRACE_SECONDS

STOP_SECONDS = 30
# A node hands over for its default `--grace-seconds`, and needs a controller meanwhile.
NODE_STOP_SECONDS = int(DEFAULT_GRACE_SECONDS) + STOP_SECONDS
NODE_PREDECESSORS = " soapstone-etcd.service soapstone-controller.service"

UNIT = """\
[Unit]
Description=Soapstone {role}
Wants=network-online.target
After=network-online.target{predecessors}
RequiresMountsFor={site.state_directory}/{role}
StartLimitIntervalSec=0

[Service]
Type=exec
User={site.user}
EnvironmentFile={site.config_directory}/{role}.env
{guard}ExecStart={command}
Restart=always
RestartSec=2
KillMode=mixed
TimeoutStopSec={stop_seconds}
OOMPolicy=continue
LimitNOFILE=524288
NoNewPrivileges=yes
ProtectSystem=full

[Install]
WantedBy=multi-user.target
"""
SCRIPT = """\
#!/bin/sh
# Runs the command of soapstone-{role}.service in the foreground, for another process supervisor.
set -aef
. {site.config_directory}/{role}.env
{guard}exec {command}
"""
GUARD_PREFIX = "ExecStartPre="


def build_etcd_files(site: Site, address: str) -> dict[str, str]:
    """Return the unit, script and configuration of the etcd member at `address`, by file name."""
    client_url, peer_url = (format_url(address, p) for p in (site.etcd_port, site.etcd_peer_port))
    members = (f"{name}={format_url(name, site.etcd_peer_port)}" for name in site.controllers)
    variables = {
        "ETCD_NAME": address,
        "ETCD_DATA_DIR": site.state_directory / "etcd",
        "ETCD_LISTEN_CLIENT_URLS": client_url,
        "ETCD_ADVERTISE_CLIENT_URLS": client_url,
        "ETCD_LISTEN_PEER_URLS": peer_url,
        "ETCD_INITIAL_ADVERTISE_PEER_URLS": peer_url,
        "ETCD_INITIAL_CLUSTER": ",".join(members),
        "ETCD_QUOTA_BACKEND_BYTES": ETCD_QUOTA_BYTES,
    }
    for prefix in ("ETCD_", "ETCD_PEER_"):
        variables |= {
            f"{prefix}CERT_FILE": site.config_directory / "host.crt",
            f"{prefix}KEY_FILE": site.config_directory / "host.key",
            f"{prefix}TRUSTED_CA_FILE": site.config_directory / "ca.crt",
            f"{prefix}CLIENT_CERT_AUTH": "true",
        }
    guard = (
        "# A member that has lost its disk must not vote under its old identity.\n"
        f"{GUARD_PREFIX}test -d {site.state_directory}/etcd/member\n"
    )
    command = [
        f"{site.executable} etcd-member {site.etcd_executable}",
        f"--etcd {site.list_urls(site.etcd_port)} --peer-port {site.etcd_peer_port}",
    ]
    return _build_service(site, "etcd", command, variables, guard)


def build_controller_files(site: Site, address: str) -> dict[str, str]:
    """Return the unit, script and configuration of the controller at `address`, by file name."""
    config = site.config_directory
    command = [
        f"{site.executable} controller --directory {site.state_directory}/controller",
        f"--bind {address} --port {site.port} --channel-port {site.channel_port}",
        f"--secret-file {config}/secret --token-file {config}/token",
        f"--certificate-file {config}/host.crt --key-file {config}/host.key",
        f"--etcd {site.list_urls(site.etcd_port)} --etcd-ca-file {config}/ca.crt",
        f"--etcd-certificate-file {config}/host.crt --etcd-key-file {config}/host.key",
        "$OPTIONS",
    ]
    variables = {
        "OPTIONS": " ".join(f"--data-root {root}" for root in site.data_roots),
        "XDG_CACHE_HOME": site.state_directory / "cache",
    }
    return _build_service(site, "controller", command, variables)


def build_node_files(site: Site) -> dict[str, str]:
    """Return the unit, script and configuration of a node, by file name."""
    command = [
        f"{site.executable} node --directory {site.state_directory}/node --port {site.store_port}",
        f"--secret-file {site.config_directory}/secret --ca-file {site.config_directory}/ca.crt",
        "$OPTIONS",
    ]
    variables = {
        "OPTIONS": "",
        "SOAPSTONE_ADDRESS": site.list_urls(site.port),
        "XDG_CACHE_HOME": site.state_directory / "cache",
    }
    return _build_service(site, "node", command, variables)


def _build_service(
    site: Site, role: str, command: list[str], variables: Mapping[str, object], guard: str = ""
) -> dict[str, str]:
    unit = UNIT.format(
        site=site,
        role=role,
        guard=guard,
        command=" \\\n    ".join(command),
        predecessors=NODE_PREDECESSORS if role == "node" else "",
        stop_seconds=NODE_STOP_SECONDS if role == "node" else STOP_SECONDS,
    )
    environment = "".join(f'{name}="{value}"\n' for name, value in variables.items())
    script = SCRIPT.format(
        site=site,
        role=role,
        guard=guard.replace(GUARD_PREFIX, ""),
        command=" \\\n    ".join(command),
    )
    return {f"soapstone-{role}.service": unit, f"{role}.sh": script, f"{role}.env": environment}
