"""One job on 200 local nodes, of which ten are killed."""

import contextlib
import os
import signal

import pytest

from soapstone.client import Client
from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    read_json,
    read_steps,
    run_reference,
    write_job_file,
)
from tests.support.commit_gate import block_commit, choose_lost_holders

pytestmark = pytest.mark.exclusive

LOCAL_NODE_COUNT = 200
LOST_NODE_COUNT = 10
LAST_STEP = 6


def test_200_nodes_equal_the_reference_after_losing_ten(tmp_path):
    job_path = write_job_file(
        tmp_path,
        config={"num_hidden_layers": 6},
        token_count=100_000,
        steps=LAST_STEP,
        training={"global_batch_size": LOCAL_NODE_COUNT},
    )
    output = tmp_path / "output"
    options = ["--nodes", LOCAL_NODE_COUNT, "--memory-per-node", "1GiB", "--strategy", "3d"]
    gate = contextlib.ExitStack()
    gate.enter_context(block_commit(output, LAST_STEP - 1))
    arguments = "train", job_path, "--output", output, *options
    with gate, BackgroundCommand(tmp_path / "train.log", *arguments) as train:
        train.wait_until((output / "cluster.json").exists)
        cluster = read_json(output / "cluster.json")
        client = Client(cluster["address"], cluster["token"], timeout_seconds=120)
        (status,) = train.wait_until(lambda: [job for job in client.list_jobs() if job.step])
        lost_names = choose_lost_holders(output, LOST_NODE_COUNT)
        for node in cluster["nodes"]:
            if node["name"] in lost_names:
                os.killpg(node["pid"], signal.SIGKILL)
        gate.close()
        train.wait_for_exit()
    check_equals_reference(output, run_reference(job_path))
    assert len(status.nodes) == LOCAL_NODE_COUNT and len(lost_names) == LOST_NODE_COUNT
    assert set(read_json(output / "plan.json")["nodes"]) == set(status.nodes) - lost_names
    assert read_steps(output)[0]["node_count"] >= 0.95 * LOCAL_NODE_COUNT
    assert read_json(output / "summary.json")["recovery_count"] == 1
