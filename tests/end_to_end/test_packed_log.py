"""An int8 job recovers from its packed redo log, and changes its precision in both directions."""

import psutil

from tests.support import commands
from tests.support.commit_gate import block_commit


def test_recovery_and_changes_of_precision_equal_the_reference(tmp_path):
    path = commands.write_job_file(
        tmp_path,
        config={"num_hidden_layers": 1},
        steps=9,
        training={"precision": "int8"},
        optimizer={"schedule": "constant"},
        checkpoint={"snapshot_every": 4},
    )
    commands.run_reference(path)
    source = tmp_path / "first"
    train = ("train", path, "--cores-per-node", 1, "--nodes")
    with block_commit(source, 7):
        with commands.BackgroundCommand(tmp_path / "log", *train, 2, "--output", source) as command:
            command.wait_for_step(source, 6)
            processes = [psutil.Process(command.process.pid), *command.list_descendants()]
        commands.wait_until_ended(processes)
    backup = tmp_path / "backup-6"
    commands.run_command("export", source, "--full-state", "--output", backup)
    commands.run_command(*train, 3, "--output", source)
    assert commands.read_results(source) == commands.read_results(tmp_path / "reference")

    for last_step, precision in ((8, "bf16"), (10, "int8")):
        output = tmp_path / precision
        expected = tmp_path / f"reference-{precision}"
        options = ("--resume-from", backup, "--set", f"steps={last_step}")
        options += ("--set", f"training.precision={precision}")
        commands.run_command(*train, 2, *options, "--output", output)
        commands.run_command("reference", path, *options, "--output", expected)
        assert commands.read_results(output) == commands.read_results(expected)
        assert len(commands.read_results(output)) == 2
        backup = tmp_path / f"backup-{last_step}"
        commands.run_command("export", output, "--full-state", "--output", backup)
