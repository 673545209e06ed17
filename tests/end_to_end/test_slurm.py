"""`train` under Debian's Slurm, whose nodes all run on this machine."""

import json
import re
import time
from pathlib import Path

import pytest

from tests.support.commands import (
    check_equals_reference,
    read_json,
    read_results,
    read_steps,
    run_command,
    run_reference,
    wait_until,
    write_job_file,
)
from tests.support.slurm import SlurmCluster

SCRIPT_PATH = Path(__file__).parents[2] / "examples/slurm/train.sbatch"
FIRST_MACHINES = ("a1", "a2", "a3")
OTHER_MACHINES = ("b1", "b2")
PREEMPTION = """
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=low Nodes=ALL PriorityTier=0 GraceTime=600
"""


class BatchJob:
    """The example script, submitted for `job_path`."""

    def __init__(self, slurm, job_path, *sbatch_options):
        self.output = job_path.parent / "output"
        self.local_directory = job_path.parent / "local"
        self._slurm = slurm
        self._log_path = job_path.parent / "slurm.log"
        self._log_path.touch()
        self.job_id = slurm.run_command(
            *("sbatch", "--parsable", "--output", self._log_path, *sbatch_options, SCRIPT_PATH),
            *(job_path, self.output, "--local-directory", self.local_directory),
            *("--cores-per-node", 1, "--strategy", "data"),
        ).strip()

    def read_log(self):
        return self._log_path.read_text()

    def get_state(self):
        return self._slurm.read_job(self.job_id)["JobState"]

    def wait_until(self, condition):
        """Wait until `condition` is true, and fail if the batch job ends first."""

        def check_condition():
            has_ended = self.get_state() in ("COMPLETED", "FAILED", "CANCELLED")
            result = condition()
            assert result or not has_ended, self.read_log()[-4000:]
            time.sleep(0 if result else 0.2)
            return result

        wait_until(check_condition)

    def wait_for_new_step(self, node_count):
        """Return once a step on `node_count` nodes follows those that are logged now."""
        row_count = len(read_steps(self.output))
        self.wait_until(
            lambda: node_count in [row["node_count"] for row in read_steps(self.output)[row_count:]]
        )

    def exclude_machines(self, names):
        """Make the next allocation use all machines but `names`."""
        available = [name for name in self._slurm.names if name not in names]
        for state, selected in (("resume", available), ("drain", names)):
            arguments = (f"NodeName={','.join(selected)}", f"State={state}", "Reason=test")
            self._slurm.run_command("scontrol", "update", *arguments, status=None)

    def wait_for_requeue(self, machine_count):
        """Skip the two minutes for which Slurm delays a requeued job."""
        self.wait_until(lambda: self.get_state() == "PENDING")
        time.sleep(2)  # A node refuses credentials from the second in which it has ended the job.
        changes = (f"NumNodes={machine_count}-{machine_count}", "StartTime=now")
        self._slurm.run_command("scontrol", "update", f"JobId={self.job_id}", *changes)

    def read_status(self):
        return json.loads(run_command("status", self.output, "--json").stdout)


@pytest.fixture
def slurm():
    with SlurmCluster((*FIRST_MACHINES, *OTHER_MACHINES), PREEMPTION) as cluster:
        yield cluster


def test_one_sbatch_trains_through_killed_tasks_and_requeues(tmp_path, slurm):
    job_path = write_job_file(tmp_path, steps=1_000_000, optimizer={"schedule": "constant"})
    slurm.run_command("scontrol", "update", "NodeName=b[1-2]", "State=drain", "Reason=test")
    job = BatchJob(slurm, job_path, "--nodes", 3, "--partition", "low")
    job.wait_for_new_step(node_count=3)
    job.wait_until(lambda: "saved step" in job.read_log())
    assert read_json(job.output / "cluster.json")["address"].startswith("https://")

    slurm.find_task(2).kill()
    job.wait_for_new_step(node_count=2)

    # The machines of the committed step are lost with the controller's task.
    saved_steps = [int(path.name[5:]) for path in job.output.glob("saves/*/step-*")]
    job.wait_until(lambda: len(read_steps(job.output)) > max(saved_steps))
    job.exclude_machines(FIRST_MACHINES)
    visible_step = job.read_status()["step"]
    slurm.find_task(0).kill()
    job.wait_for_requeue(machine_count=2)
    job.wait_until(lambda: "`rebuild` recomputes it from step" in job.read_log())
    assert re.search(r"they were stored on a[12]-0 \(disconnected\)", job.read_log())
    assert job.read_status()["step"] >= visible_step
    job.wait_until(lambda: job.read_status()["recomputation"]["is_active"] is False)
    job.wait_for_new_step(node_count=2)

    # A preempted job saves its step, and returns to machines with outdated stores.
    options = ("--parsable", "--nodes", 2, "--output", "/dev/null", "--wrap", "true")
    preemptor_id = slurm.run_command("sbatch", *options).strip()
    job.wait_until(lambda: job.get_state() == "PENDING")
    slurm.run_command("scancel", preemptor_id, status=None)
    job.exclude_machines(OTHER_MACHINES)
    job.wait_for_requeue(machine_count=3)
    job.wait_for_new_step(node_count=3)
    assert "is saved, so the job continues without those nodes" in job.read_log()

    slurm.run_command("scancel", "--signal", "USR1", job.job_id)
    job.wait_for_requeue(machine_count=2)
    job.wait_for_new_step(node_count=2)
    assert job.read_log().count("`rebuild` recomputes") == 1

    slurm.run_command("scancel", job.job_id)
    wait_until(lambda: job.get_state() == "CANCELLED")
    results = read_results(job.output)
    assert f"saved step {len(results)}\n" in job.read_log()
    assert (job.read_status()["step"], job.read_log().count("requeuing")) == (len(results), 3)
    assert len(list(job.output.glob("saves/*/step-*"))) == 2
    assert "Traceback" not in job.read_log()
    assert results == read_results(run_reference(job_path, "--set", f"steps={len(results)}"))


def test_several_tasks_on_each_machine_finish_a_job_and_free_the_disks(tmp_path, slurm):
    job_path = write_job_file(tmp_path, steps=6, checkpoint={"keep_steps": [3]})
    output = tmp_path / "output"
    srun = ("salloc", "--nodes", 2, "--ntasks", 4, "--mem", 1000, "srun", "soapstone", "train")
    options = ("--output", output, "--local-directory", tmp_path / "local", "--cores-per-node", 1)
    assert "absent.toml" in slurm.run_command(*srun, tmp_path / "absent.toml", *options, status=2)

    log = slurm.run_command(*srun, job_path, *options)
    assert "1 node with 1 core(s) and 900.0 MiB each, on each of 2 machine(s)" in log
    assert not list((tmp_path / "local").iterdir())
    assert {"step-3", "step-6"} <= {path.name for path in output.glob("saves/*/*")}
    reference = run_reference(job_path)
    check_equals_reference(output, reference)

    run_command("rebuild", output)
    run_command("export", output, "--output", tmp_path / "model")
    weights = [path / "model/model.safetensors" for path in (tmp_path, reference)]
    assert weights[0].read_bytes() == weights[1].read_bytes()
