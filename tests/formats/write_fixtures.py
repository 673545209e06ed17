"""Writes a new set of fixtures with the present code: `python -m tests.formats.write_fixtures`."""

import contextlib
import shutil
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import psutil

from soapstone.atomic_files import write_json
from soapstone.cli.connection import open_job
from soapstone.controller.metadata.history import BLOCK_SUFFIX
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.protocol.registry import Limits
from tests.support import commands, fixture_job
from tests.support.commit_gate import block_commit, get_metadata_path

# The history has a packed block and single rows, and redo chains of two lengths end in the stores.
KEPT_STEP, STORED_STEP, LAST_STEP = 100, 103, 108
CONFIG = {
    "vocab_size": 32,
    "hidden_size": 8,
    "intermediate_size": 16,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 1,
}
TOKEN_COUNT = 2000
# The arguments of `write_inputs` by subdirectory, whose name begins with its precision.
VARIANTS = {
    "bf16": {},
    "int8": {},
    "fp32-experts": {
        "family": "qwen3_moe",
        "config": {"head_dim": 4, "num_experts": 4, "moe_intermediate_size": 8},
        "data": {"document_attention": True, "eos_token_id": 0},
        "has_mask": True,
    },
    "int8-experts": {
        "family": "olmoe",
        "config": {"num_experts": 6, "intermediate_size": 8},
        "data": {"packing": "document", "eos_token_id": 0},
        "has_mask": True,
    },
}


def write_inputs(precision, family="llama", config=None, data=None, has_mask=False):
    """Write the job's files into the empty working directory."""
    if has_mask:
        (np.arange(TOKEN_COUNT) % 7 > 2).tofile("tokens.bin.loss")
    commands.write_job_file(
        Path.cwd(),
        family,
        config=CONFIG | (config or {}),
        token_count=TOKEN_COUNT,
        steps=LAST_STEP,
        model={"config": "/proc/self/cwd/config.json"},
        data={"paths": ["/proc/self/cwd/tokens.bin"], "sequence_length": 16} | (data or {}),
        training={"global_batch_size": 4, "feature_block": 4, "precision": precision},
        checkpoint={"keep_every": KEPT_STEP, "keep_latest": 1},
    )


def has_packed_block(directory):
    with contextlib.closing(SqliteStore(get_metadata_path(directory))) as store:
        return any(key.endswith(BLOCK_SUFFIX) for key, _ in store.read_range("history/", "", 10))


def train_until_killed(name, step):
    """Leave what a kill of every process leaves, with `step` stored but not committed."""
    directory = Path(name)
    with block_commit(directory, step):
        get_metadata_path(directory).with_name("name").write_text("controller")
        with commands.BackgroundCommand("log", *fixture_job.list_train_arguments(name)) as train:
            train.wait_for_step(directory, step - 1)
            train.wait_until(lambda: "blocks this commit" in read_controller_log(directory))
            processes = [psutil.Process(train.process.pid), *train.list_descendants()]
        commands.wait_until_ended(processes)
    (directory / "logs/controller0.log").unlink()


def write_killed_cluster(name):
    """Write a cluster that was killed in a commit. That blocks the log, so it comes last."""
    directory = Path(name)
    train_until_killed(name, STORED_STEP - 1)
    with open_job(name, None, None, is_writing=True) as (client, _):
        client.add_user(fixture_job.USER_NAME, Limits(node_quota=3))
        commands.wait_until(lambda: has_packed_block(directory))
    train_until_killed(name, STORED_STEP + 1)
    for secret_name in ("secret", "token"):
        (directory / "state" / secret_name).unlink()


def read_controller_log(directory):
    return (directory / "logs/controller0.log").read_text()


def write_archive(path, *names):
    def remove_owner(member):
        return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)

    with tarfile.open(path, "w:xz") as archive:
        for name in names:
            archive.add(name, filter=remove_owner)


def write_clusters(destination: Path, names):
    """Write the job in the working directory, the clusters `names` and `expected.json`."""
    input_paths = sorted(Path().iterdir())
    destination.mkdir()
    write_archive(destination / "job.tar.xz", *input_paths)
    digests = [
        row["digest"] for row in commands.read_steps(commands.run_reference(Path("job.toml")))
    ]
    commit_times = {}
    for name in names:
        write_killed_cluster(name)
        write_archive(destination / f"{name}.tar.xz", f"{name}/state", f"{name}/job.json")
        commit_times[name] = commands.read_steps(name)[STORED_STEP - 1]["committed_at"]
    expected = {
        "versions": fixture_job.get_current_versions(),
        "kept_step": KEPT_STEP,
        "stored_step": STORED_STEP,
        "stored_step_committed_at": commit_times,
        "digests": {step: digests[step - 1] for step in (1, *range(KEPT_STEP, LAST_STEP + 1))},
    }
    write_json(destination / "expected.json", expected)


def write_fixtures(destination: Path):
    """Write the float32 fixtures."""
    write_inputs("fp32")
    write_clusters(destination, fixture_job.SNAPSHOT_INTERVALS)
    commands.run_command(*fixture_job.list_train_arguments("full_state"))
    options = ("--step", KEPT_STEP, "--full-state", "--output", "export")
    commands.run_command("export", "full_state", *options)
    write_archive(destination / "export.tar.xz", "export")
    options = (*fixture_job.NODE_OPTIONS, "--strategy", "pipeline", "--output", "plan.json")
    commands.run_command("plan", "job.toml", *options)
    write_archive(destination / "plan.tar.xz", "plan.json")


def write_variant_fixtures(destination: Path, name):
    """Write the subdirectory `name`. The stored state is float32, so one cluster suffices."""
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        write_inputs(name.partition("-")[0], **VARIANTS[name])
        write_clusters(destination / name, ["redo_log"])


def main():
    """Add the next numbered directory to `FIXTURES_PATH`. Earlier ones never change."""
    number = 1 + max((int(path.name) for path in fixture_job.FIXTURES_PATH.glob("*")), default=0)
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        write_fixtures(Path("fixtures"))
        for name in VARIANTS:
            write_variant_fixtures(Path("fixtures").absolute(), name)
        print(shutil.copytree("fixtures", fixture_job.FIXTURES_PATH / str(number)))


if __name__ == "__main__":
    main()
