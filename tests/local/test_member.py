"""The launcher says how a member has ended."""

import signal

import pytest

from soapstone.local.member import ChildMember
from soapstone.local.roles import ProgramRole
from soapstone.outputs.directory import OutputDirectory


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGPIPE])
def test_the_signal_that_ended_a_program_is_named(tmp_path, signal_number):
    role = ProgramRole(("sh", "-c", f"echo unrelated; kill -{signal_number:d} $$"), tmp_path)
    with OutputDirectory(tmp_path / "output") as directory:
        member = ChildMember("etcd0", tmp_path / "etcd0.log", role, directory)
        member.wait_for_exit()
    assert member.describe_exit().startswith(f"etcd0 was ended by signal {signal_number:d} ")
