"""One job on 200 local nodes, of which ten are killed."""

import os
import signal

from soapstone.client import Client
from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    read_json,
    read_steps,
    run_reference,
    write_job_file,
)

LOCAL_NODE_COUNT, LOST_NODE_COUNT, LAST_STEP = 200, 10, 6


def choose_lost_nodes(client, job_id):
    """Return holders of the latest step, such that a copy of each chunk is on another node."""
    shards = client.pin_step(job_id, "test").location.shards
    client.unpin_step(job_id, "test")
    names = set()
    for name in sorted({holder for shard in shards for holder in shard.holders}):
        has_other_copies = not any({name, *names} >= set(shard.holders) for shard in shards)
        if has_other_copies and len(names) < LOST_NODE_COUNT:
            names.add(name)
    return names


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
    with BackgroundCommand(
        tmp_path / "train.log", "train", job_path, "--output", output, *options
    ) as train:
        train.wait_until((output / "cluster.json").exists)
        cluster = read_json(output / "cluster.json")
        client = Client(cluster["address"], cluster["token"], timeout_seconds=120)
        (status,) = train.wait_until(lambda: [job for job in client.list_jobs() if job.step])
        lost_names = choose_lost_nodes(client, status.job_id)
        for node in cluster["nodes"]:
            if node["name"] in lost_names:
                os.killpg(node["pid"], signal.SIGKILL)
        train.wait_for_exit()
    check_equals_reference(output, run_reference(job_path))
    assert len(status.nodes) == LOCAL_NODE_COUNT and len(lost_names) == LOST_NODE_COUNT
    assert set(read_json(output / "plan.json")["nodes"]) == set(status.nodes) - lost_names
    assert read_steps(output)[0]["node_count"] >= 0.95 * LOCAL_NODE_COUNT
    assert read_json(output / "summary.json")["recovery_count"] == 1
