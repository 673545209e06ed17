"""The shell commands of docs/operations.md, with stand-ins for the programs that they call."""

import re
import subprocess
from pathlib import Path
from types import SimpleNamespace

from msgspec.structs import replace

from soapstone.operations import doctor
from soapstone.operations.controller_checks import Probe
from soapstone.protocol.api import ControllerStatus
from soapstone.protocol.versions import VERSIONS

GUIDE = (Path(__file__).parents[2] / "docs/operations.md").read_text()
STUB_COMMANDS = """
sleep() { :; }
jq() { cat >/dev/null; return 1; }  # A warning remains.
soapstone() { echo "soapstone $*"; }
ssh() { :; }; etcdctl() { :; }; pip() { :; }; install_release() { :; }; xargs() { "${@:4}"; }
"""


def run_commands(commands, home_directory):
    function = re.search(r"^wait_for_cluster\(\) \{.*?^\}", GUIDE, re.DOTALL | re.MULTILINE)[0]
    command = ["bash", "-c", f"HOME={home_directory}{STUB_COMMANDS}{function}\n{commands}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=60).stdout


def test_wait_for_cluster_ends_despite_a_lasting_warning(tmp_path):
    assert run_commands("wait_for_cluster", tmp_path) == "soapstone doctor\n"


def test_an_upgrade_gives_no_command_to_any_job(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)
    (commands,) = (block for block in blocks if "before-upgrade.db" in block)
    assert run_commands(commands, tmp_path) == "soapstone doctor\n"


def test_doctor_names_an_older_active_controller_without_calling_it(monkeypatch):
    status = ControllerStatus("old", True, 1, replace(VERSIONS, protocol=1))
    monkeypatch.setattr(doctor, "probe_controllers", lambda *_: {"old:1": Probe(status, None)})
    findings = doctor.examine_cluster(SimpleNamespace(), "old:1", None, None)
    assert ("versions", "error") in [(finding.check, finding.level) for finding in findings]
