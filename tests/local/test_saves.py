"""The saves of a `train` under Slurm, against the controller of a simulated cluster."""

import math
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from soapstone.cli import connection
from soapstone.cli.saves import Saves, add_save_directory
from soapstone.controller.backups.written_backups import build_backup_list
from soapstone.controller.commands import job_commands, recomputation_commands
from soapstone.controller.job import status as job_status
from soapstone.local import sharing
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.jobs import hold_job
from tests.support.simulation.recomputation import replace_nodes
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


class SimulatedTrain:
    """The client and the follower of `Saves`. `written_steps` is the order of the saves."""

    def __init__(self, tmp_path, monkeypatch, interval_seconds=math.inf, **settings):
        self.world = World(seed=1, node_count=2)
        self.directory = OutputDirectory(tmp_path)
        self.job = add_save_directory(self.directory, build_job(10_000, **settings))
        self.job_id = self.world.submit_job(self.job)
        self.written_steps, self.messages = [], []
        self.after_read = lambda: None
        self._interval_seconds = interval_seconds
        clock = SimpleNamespace(monotonic=lambda: self.world.queue.now, sleep=self.run_for)
        monkeypatch.setattr("soapstone.cli.saves.time", clock)
        self.world.wait_for_status(self.job_id)
        self.begin_allocation()

    @property
    def machine(self):
        return self.world.coordinator.jobs[self.job_id]

    def begin_allocation(self):
        self.saves = Saves(self, self.job, self.poll(), self.directory, self._interval_seconds)

    def train_until(self, condition):
        deadline = self.world.queue.now + 600
        while not condition(status := self.poll()):
            assert self.world.queue.now < deadline
            self.saves.advance(status, self.messages.append)
            self.run_for(0.1)

    def save_all_steps(self):
        return self.saves.save_all_steps(self, self.messages.append, 600)

    def list_saved_steps(self):
        return sorted(int(path.name[5:]) for path in self.directory.saves_path.glob("*/step-*"))

    def block_saves(self):
        """Return a function that ends the block."""
        self.machine.backups.advance = lambda *_: None
        return lambda: delattr(self.machine.backups, "advance")

    def poll(self):
        return self.get_status(self.job_id)

    def get_status(self, job_id):
        return self._finish_read(self.world.get_status(job_id))

    def list_backups(self, job_id):
        return self._finish_read(build_backup_list(self.machine.writer.confirmed))

    def list_checkpoints(self, job_id):
        counts = job_status.count_kept_copies(self.machine)
        return self._finish_read(job_status.list_checkpoints(self.machine.writer.confirmed, counts))

    def back_up_step(self, job_id, step=None, **options):
        return self._run_command(job_commands.back_up_step, step, *options.values())

    def unpin_step(self, job_id, name):
        self._run_command(job_commands.unpin_step, name)

    def pause_job(self, job_id):
        self._run_command(job_commands.pause_job)

    def _finish_read(self, result):
        self.after_read()
        return result

    def _run_command(self, command, *arguments):
        self.world.run_command(command, self.job_id, *arguments)
        writer = self.machine.writer
        sequence = writer.desired.sequence
        writer.flush()
        while not writer.is_confirmed(sequence):
            self.run_for(0.01)
        return self.poll()

    def run_for(self, seconds):
        self.world.queue.run_for(seconds)
        for url in list(self.world.backups)[len(self.written_steps) :]:
            self.written_steps.append(int(url.rpartition("-")[2]))
            (self.directory.saves_path / self.job_id / url.rpartition("/")[2]).mkdir(parents=True)


def test_a_kept_step_is_saved_before_any_later_step(tmp_path, monkeypatch):
    train = SimulatedTrain(tmp_path, monkeypatch, 5, checkpoint=Checkpoint(keep_steps=(20, 21)))
    train.train_until(lambda _: max(train.written_steps, default=0) > 60)
    assert train.written_steps == sorted(train.written_steps)
    assert train.list_saved_steps()[:2] == [20, 21]
    assert len(train.list_saved_steps()) <= 5


def test_a_kept_step_that_is_lost_before_its_save_is_restored_and_saved(tmp_path, monkeypatch):
    train = SimulatedTrain(tmp_path, monkeypatch, checkpoint=Checkpoint(keep_steps=(5,)))
    train.world.wait_for_status(train.job_id, min_step=8)
    replace_nodes(train.world, train.job_id)
    train.begin_allocation()
    train.train_until(lambda status: status.missing_backup_steps == (5,))
    train.world.run_command(recomputation_commands.rebuild_job, train.job_id)
    train.train_until(lambda status: status.step > 15)
    assert (train.written_steps[0], train.poll().missing_backup_steps) == (5, ())


@pytest.mark.parametrize("read_count", [1, 2, 3])
def test_a_restart_between_two_requests_deletes_no_save_of_a_kept_step(
    tmp_path, monkeypatch, read_count
):
    train = SimulatedTrain(tmp_path, monkeypatch, 0, checkpoint=Checkpoint(keep_steps=(5,)))
    train.train_until(lambda status: status.step > 8)
    assert train.save_all_steps()
    train.world.run_command(job_commands.resume_job, train.job_id)
    train.train_until(lambda status: status.step > 12)
    key = train.machine.record.find_checkpoint(5).checkpoint.key
    for agent in train.world.agents.values():  # Only the save of step 5 is left.
        segments = agent.store.disk.segments[train.job_id]
        for segment_id in [item for item in segments if item.key == key]:
            del segments[segment_id]
    for name in list(train.world.agents):
        train.world.restart_node(name)
    train.train_until(lambda status: status.step > 20 and status.kept_copy_counts.get(5) == 0)
    train.train_until(lambda status: status.pending_backup_step is not None)
    train.world.run_until(lambda: train.poll().pending_backup_step is None)
    train.run_for(0)
    status = train.poll()
    reads = iter(range(1, 100))

    def restart_job():
        if next(reads) == read_count:
            train.machine.restart("starting", "a worker has crashed")

    train.after_read = restart_job
    train.saves.advance(status, train.messages.append)
    train.after_read = lambda: None
    train.train_until(lambda status: status.step > 40)
    assert train.list_saved_steps()[0] == 5
    assert len(train.list_saved_steps()) <= 4


def test_the_committed_step_is_saved_before_all_but_the_named_steps(tmp_path, monkeypatch):
    settings = Checkpoint(keep_every=2, backup_every=1000, keep_steps=(7,))
    train = SimulatedTrain(tmp_path, monkeypatch, checkpoint=settings)
    end_block = train.block_saves()
    train.train_until(lambda status: status.step >= 13)
    assert train.saves.pending_count >= 7
    hold_job(train.world, train.job_id)
    train.world.queue.schedule(2.0, end_block)
    assert train.save_all_steps()
    step = train.poll().step
    first_steps = train.written_steps[: train.written_steps.index(step) + 1]
    assert first_steps[0] == 7 and len(first_steps) <= 3  # One more may have been under way.
    assert {7, step, *range(2, step, 2)} <= set(train.list_saved_steps())


def test_the_stores_stay_while_steps_are_suspect(tmp_path, monkeypatch):
    train = SimulatedTrain(tmp_path, monkeypatch)
    train.train_until(lambda status: status.step > 5)
    train.machine.writer.update(suspect_steps=(2, 4))
    assert not train.save_all_steps()
    assert train.poll().step in train.list_saved_steps()


def test_saves_of_a_later_history_displace_none(tmp_path, monkeypatch):
    train = SimulatedTrain(tmp_path, monkeypatch, 0)
    for step in (500, 600):
        (train.directory.saves_path / train.job_id / f"step-{step}").mkdir(parents=True)
    train.train_until(lambda status: status.step > 10)
    assert train.save_all_steps()
    assert train.list_saved_steps() == [*train.written_steps[-2:], 500, 600]


def test_a_requeue_does_not_renew_the_time_limit(tmp_path, monkeypatch):
    train = SimulatedTrain(tmp_path, monkeypatch, resources=Resources(time_limit_seconds=20))
    for _ in range(10):
        step = train.poll().step + 5
        train.train_until(lambda status, step=step: status.step >= step or status.is_final)
        if train.poll().is_final:
            break
        train.save_all_steps()
        train.world.run_command(job_commands.resume_job, train.job_id)
    assert train.poll().state == "cancelled"
    train.world.run_command(job_commands.resume_job, train.job_id)
    assert train.machine.record.used_seconds == 0


def test_the_progress_of_a_verification_is_saved_and_no_earlier_save_is_deleted(
    tmp_path, monkeypatch
):
    train = SimulatedTrain(tmp_path, monkeypatch, 5)
    train.train_until(lambda status: status.step > 40)
    train.machine.writer.update(suspect_steps=(1, 40), is_verification_due=True)
    train.train_until(lambda status: status.recomputation and status.recomputation.step >= 20)
    assert min(train.list_saved_steps()) < 20
    assert not train.save_all_steps()
    first_step, _ = train.poll().suspect_steps
    assert first_step > 20 and {first_step - 2, first_step - 1} & set(train.list_saved_steps())
    assert train.saves.has_saved_progress


def test_verify_shares_the_cluster_of_a_running_allocation(tmp_path, monkeypatch):
    directory = OutputDirectory(tmp_path)
    directory.state_path.mkdir()
    directory.job_path.touch()
    description = sharing.ClusterDescription("127.0.0.1:1", "token", nodes=[])
    monkeypatch.setattr(sharing, "share_cluster", lambda _: nullcontext(description))
    monkeypatch.setattr(connection, "_get_job_id", lambda *_: "job-1")
    monkeypatch.setattr(connection, "BUSY_TIMEOUT_SECONDS", 0)
    with directory, connection.connect_job(str(tmp_path), None, None, True, True) as opened:
        assert opened.is_shared


def test_a_backlog_of_kept_steps_delays_no_periodic_save(tmp_path, monkeypatch):
    settings = Checkpoint(keep_every=1, backup_every=1000)
    train = SimulatedTrain(tmp_path, monkeypatch, 10, checkpoint=settings)
    backups = train.machine.backups
    advance = backups.advance
    backups.advance = lambda *arguments: train.world.queue.now % 4 < 0.5 and advance(*arguments)
    train.train_until(lambda status: status.step >= 60)
    assert train.saves.pending_count > 20
    assert max(train.written_steps) >= 40
    assert {1, 2, 3} <= set(train.written_steps)


@pytest.mark.parametrize("save_seconds", [0, 3])
@pytest.mark.parametrize("rebuilt_step", [6, 9, 13, 20])
def test_the_progress_of_a_rebuild_overtakes_no_restored_named_step(
    tmp_path, monkeypatch, rebuilt_step, save_seconds
):
    def is_rebuilt(status):
        return status.recomputation and status.recomputation.step >= rebuilt_step

    named_steps = (5, 8, 11, 30)
    train = SimulatedTrain(tmp_path, monkeypatch, checkpoint=Checkpoint(keep_steps=named_steps))
    train.world.wait_for_status(train.job_id, min_step=40)
    replace_nodes(train.world, train.job_id)
    train.begin_allocation()
    end_block = train.block_saves()
    train.world.run_command(recomputation_commands.rebuild_job, train.job_id)
    if save_seconds:
        train.train_until(is_rebuilt)
    else:  # The steps are restored between the last `advance` and the end of the allocation.
        train.world.run_until(lambda: is_rebuilt(train.poll()))
    train.world.queue.schedule(save_seconds, end_block)
    assert not train.save_all_steps()
    *earlier_steps, last_step = train.written_steps
    assert last_step >= rebuilt_step and train.saves.has_saved_progress
    assert earlier_steps == [step for step in named_steps if step < last_step]
