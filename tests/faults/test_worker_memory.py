"""Bits that flip in a real worker before it has stored its step commit nothing wrong."""

import contextlib
import functools
import random

from soapstone.failpoints import set_failpoint
from tests.support.bit_flips import flip_random_bit
from tests.support.faults.scenario import REDO_LOG_INTERVAL, in_both_formats

# The failpoint, the memory or the part of a frame, and the reason that the worker must report.
STATE_FLIPS = [
    ("engine.after_update", "second_moment", "the second moment of chunk"),
    ("engine.loaded", "weights", "changed while it was loaded"),
    ("mesh.received", "payload", "the payload of a frame"),
]
LOG_FLIP = ("engine.after_update", "mean_gradient", "the mean gradient of chunk")


def install_flips(directory):
    """Flip a bit of `KIND` at the failpoint `NAME`, in the worker that deletes `NAME-KIND`."""

    def flip_armed_bits(name, memory=None, arrays=None, part=None, **_):
        for kind, targets in (memory or {part: arrays}).items():
            with contextlib.suppress(FileNotFoundError):
                if targets:
                    (directory / f"{name}-{kind}").unlink()
                    flip_random_bit(targets, random.Random(0), bit=0)

    for name, _, _ in STATE_FLIPS:
        set_failpoint(name, functools.partial(flip_armed_bits, name))


def inject_flip(scenario, directory, name, kind, reason):
    """Return whether a worker reported the flip. Another restart can end that worker first."""
    path = directory / f"{name}-{kind}"
    path.touch()
    if name == "engine.loaded":
        scenario.client.resume_job(scenario.pause_job().job_id)
    scenario.wait_until(lambda: not path.exists())
    scenario.wait_for_progress()
    logs = "".join(node.log_path.read_text() for node in scenario.cluster.nodes)
    return any("(corruption)" in line and reason in line for line in logs.splitlines())


@in_both_formats
def test_flipped_bits_repeat_the_step(create_scenario, tmp_path, snapshot_interval):
    scenario = create_scenario(node_count=3, mutations=[functools.partial(install_flips, tmp_path)])
    for flip in STATE_FLIPS + [LOG_FLIP] * (snapshot_interval == REDO_LOG_INTERVAL):
        scenario.wait_until(functools.partial(inject_flip, scenario, tmp_path, *flip))
    scenario.check_promises()
