"""The files that `soapstone init` writes."""

import re
import stat
import subprocess

import pytest

from soapstone.transport.certificates import split_named_certificates
from tests.support.commands import get_refusal, read_tree, run_command
from tests.support.services import start_unit

CONTROLLERS = ("--controller", "10.0.0.1", "--controller", "10.0.0.2", "--controller", "10.0.0.3")


def run_init(directory, *options):
    arguments = ("--output", directory, *CONTROLLERS, "--data-root", "/srv/shared", *options)
    return run_command("init", *arguments)


def test_units_pass_systemd_and_certificates_pass_openssl(tmp_path):
    run_init(tmp_path, "--executable", "/bin/true", "--dns-name", "soapstone.example.org")
    bundle = tmp_path / "controller-10.0.0.2"
    units = [*bundle.glob("*.service"), *tmp_path.glob("node/*.service")]
    assert len(units) == 3
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert (result.returncode, "soapstone" in result.stderr) == (0, False), result.stderr
    verify = ["openssl", "verify", "-x509_strict", "-CAfile", tmp_path / "ca.crt"]
    for options, is_valid in [
        (["-purpose", "sslserver", "-verify_ip", "10.0.0.2"], True),
        (["-purpose", "sslclient", "-verify_ip", "10.0.0.2"], True),
        (["-verify_ip", "10.0.0.1"], False),
    ]:
        result = subprocess.run([*verify, *options, bundle / "host.crt"], capture_output=True)
        assert (result.returncode == 0) == is_valid
    name = "soapstone.example.org"
    named = split_named_certificates((bundle / "host.crt").read_bytes())[name]
    options = ["-purpose", "sslserver", "-verify_hostname", name]
    subprocess.run([*verify, *options], input=named, check=True)


def test_the_stores_of_any_socket_count_use_no_port_of_a_controller_host(tmp_path):
    run_init(tmp_path)
    node_script = (tmp_path / "node/node.sh").read_text()
    (first_store_port,) = map(int, re.findall(r"--port (\d+)", node_script))
    bundle = tmp_path / "controller-10.0.0.1"
    text = "".join((bundle / name).read_text() for name in ("controller.sh", "etcd.env"))
    ports = set(map(int, re.findall(r"(?:port |\d:)(\d+)", text)))
    assert len(ports) == 4 and max(ports) < first_store_port


def test_secrets_are_private_reach_only_their_users_and_survive_a_rerun(tmp_path):
    output = run_init(tmp_path).stdout
    files = read_tree(tmp_path)

    def list_holders(name):
        secret = files[tmp_path / name].strip()
        assert secret.decode() not in output
        paths = [path for path, content in files.items() if secret in content]
        assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}
        return {str(path.parent.relative_to(tmp_path)) for path in paths}

    hosts = {".", *(f"controller-10.0.0.{index}" for index in (1, 2, 3))}
    assert list_holders("ca.key") == {"."}
    assert list_holders("token") == hosts
    assert list_holders("secret") == hosts | {"node"}
    run_init(tmp_path)
    changed = {path.name for path, content in read_tree(tmp_path).items() if files[path] != content}
    assert changed == {"host.crt", "host.key"}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (("--controller", "10.0.0.4"), "expected 1, 3 or 5 different addresses"),
        (("--controller", "10.0.0.1") * 2, "expected 1, 3 or 5 different addresses"),
        (("--controller", "server4"), "--controller 'server4': expected the IPv4 address"),
        (("--data-root", "shared"), "--data-root shared: expected an absolute path"),
        (("--state-directory", "/my disk"), "--state-directory '/my disk': expected letters"),
        (("--dns-name", "a b"), "--dns-name 'a b'"),
    ],
)
def test_bad_options_are_refused_before_any_write(tmp_path, options, expected):
    arguments = ("--output", tmp_path / "site", *CONTROLLERS, "--data-root", "/srv", *options)
    assert expected in get_refusal("init", *arguments)
    assert not (tmp_path / "site").exists()


def test_a_lost_secret_is_not_replaced_silently(tmp_path):
    run_init(tmp_path)
    (tmp_path / "secret").unlink()
    arguments = ("--output", tmp_path, *CONTROLLERS, "--data-root", "/srv")
    assert "secret not found" in get_refusal("init", *arguments)


def test_a_rerun_with_another_name_extends_the_authority(tmp_path):
    def verify_certificate(content, authority_path):
        command = ["openssl", "verify", "-CAfile", authority_path]
        return subprocess.run(command, input=content, capture_output=True).returncode == 0

    run_init(tmp_path / "site")
    old_path = tmp_path / "old.crt"
    new_path = tmp_path / "site/ca.crt"
    old_path.write_bytes(new_path.read_bytes())
    run_init(tmp_path / "site", "--dns-name", "added.example")
    host = next(tmp_path.glob("site/controller-*/host.crt")).read_bytes()
    assert verify_certificate(host, new_path) and verify_certificate(host, old_path)
    named = split_named_certificates(host)["added.example"]
    assert verify_certificate(named, new_path) and not verify_certificate(named, old_path)


def test_scripts_run_the_commands_of_the_units(tmp_path):
    bundle = tmp_path / "site/node"
    run_init(tmp_path / "site", "--executable", "/bin/echo", "--config-directory", bundle)
    with (bundle / "node.env").open("a") as file:
        file.write('OPTIONS="--rack r1"\n')
    start_unit(bundle / "soapstone-node.service", tmp_path / "unit.log").wait()
    output = subprocess.check_output(["sh", bundle / "node.sh"], text=True)
    assert output == (tmp_path / "unit.log").read_text()
    assert output.endswith(" --rack r1\n")


def test_the_script_of_etcd_refuses_a_lost_disk(tmp_path):
    bundle = tmp_path / "site/controller-10.0.0.1"
    directories = ("--config-directory", bundle, "--state-directory", tmp_path)
    run_init(tmp_path / "site", "--executable", "/bin/echo", *directories)
    result = subprocess.run(["sh", bundle / "etcd.sh"], capture_output=True)
    assert (result.returncode, result.stdout) == (1, b"")
    (tmp_path / "etcd/member").mkdir(parents=True)
    assert subprocess.check_output(["sh", bundle / "etcd.sh"]).startswith(b"etcd-member")
