"""A seeded sequence of random, overlapping faults on one cluster."""

import contextlib
import random
import shutil
import sys
import time

from soapstone.spec.job import Checkpoint
from tests.support.faults import disks
from tests.support.faults.host_loss import check_host_loss
from tests.support.faults.patches import SLOWDOWNS, get_disk_fault_path
from tests.support.faults.scenario import start_scenario
from tests.support.jobs import TINY_CONFIGS, build_tiny_job

JOB_STEP_COUNT = 40
STRATEGIES = ("data", "fsdp", "pipeline", "tensor", "random", "search")
# Around the timeouts of 2 s (etcd) and 5 s (silence), so that faults end before and after them.
DURATIONS_SECONDS = (0.0, 0.05, 0.3, 1.0, 2.5, 5.0, 7.0)
GAPS_SECONDS = (0.0, 0.02, 0.1, 0.3, 1.0)
MAX_OVERLAP_COUNT = 3
DATA_LOSS_PROBABILITY = 0.3
PAUSE_PROBABILITY = 0.1
LONG_FAULT_PROBABILITY = 0.04
SLOWDOWN_MOVE_PROBABILITY = 0.15
LONG_FAULT_SECONDS = 23.0  # Beyond the timeout of disks and connections.


def run_campaign(
    launcher,
    directory,
    seed,
    fault_count,
    snapshot_interval,
    is_extended=False,
    is_slow=False,
    families=TINY_CONFIGS,
    precision="fp32",
):
    """Inject at least `fault_count` faults, and raise AssertionError if a promise is broken.

    The seed fixes the job, the cluster and the random draws. Timing differs from run to run.
    A campaign that `is_extended` ends with `check_host_loss`, which needs cores that are not busy.
    """
    generator = random.Random(seed)
    job = build_tiny_job(
        directory,
        generator.choice(sorted(families)),
        packing=generator.choice(("concatenate", "document")),
        last_step=JOB_STEP_COUNT,
        precision=precision,
        validation_token_count=300,
        validate_every=7,
        checkpoint=Checkpoint(keep_every=10, keep_latest=2),
    )
    strategy = STRATEGIES[seed % len(STRATEGIES)]
    node_count = generator.randint(3, 6)
    with start_scenario(
        launcher,
        directory,
        snapshot_interval,
        job,
        strategy,
        node_count=node_count,
        controller_count=3,
    ) as scenario:
        campaign = Campaign(scenario, generator, is_slow)
        while campaign.fault_count < fault_count:
            campaign.run_episode()
        scenario.check_promises()
        if is_extended:
            print(f"lost steps: {check_host_loss(scenario, generator)}", file=sys.stderr)


class Campaign:
    """An episode has up to three overlapping faults, and ends when the job has recovered.

    At most one fault of an episode destroys data, on one host, and only while every chunk has two
    copies. If the campaign `is_slow`, each of the `SLOWDOWNS` always affects one node.
    """

    def __init__(self, scenario, generator, is_slow=False):
        self._is_slow = is_slow
        self._slow_paths = {}
        self.fault_count = 0
        self._scenario = scenario
        self._cluster = scenario.cluster
        self._random = generator
        self._busy_members = set()
        self._leaders = {}

    def run_episode(self):
        if self._is_slow:
            self._move_slowdowns()
        chosen = self._random.choices(
            self._list_draws(), k=self._random.randint(1, MAX_OVERLAP_COUNT)
        )
        if self._random.random() < DATA_LOSS_PROBABILITY:
            chosen[self._random.randrange(len(chosen))] = self._draw_data_loss
            self._wait_for_replication()
        client = self._scenario.client
        job_id = self._scenario.recorder.status.job_id
        paused = client.pause_job(job_id) if self._random.random() < PAUSE_PROBABILITY else None
        self._inject_faults(chosen)
        if paused is not None:
            status = client.get_status(job_id)
            assert (status.state, status.step) == (paused.state, paused.step), (status, paused)
        client.resume_job(job_id)
        self._scenario.wait_for_progress()

    def _move_slowdowns(self):
        for kind in SLOWDOWNS:
            if kind in self._slow_paths:
                if self._random.random() > SLOWDOWN_MOVE_PROBABILITY:
                    continue
                self._slow_paths[kind].unlink()
            node = self._random.choice(self._cluster.nodes)
            self._slow_paths[kind] = get_disk_fault_path(node.directory, kind)
            self._slow_paths[kind].touch()

    def _list_draws(self):
        return [self._draw_process_fault] * 6 + [self._draw_disk_fault, self._draw_power_loss]

    def _inject_faults(self, draws):
        self._leaders = {
            "controller": self._cluster.find_active_controller(),
            "etcd": self._cluster.find_etcd_leader(),
        }
        self._busy_members = set()
        faults = []
        for draw_fault in draws:
            if (fault := draw_fault()) is not None:
                faults.append(contextlib.ExitStack())
                faults[-1].enter_context(fault)
                time.sleep(self._random.choice(GAPS_SECONDS))
        is_long = self._random.random() < LONG_FAULT_PROBABILITY
        time.sleep(LONG_FAULT_SECONDS if is_long else self._random.choice(DURATIONS_SECONDS))
        for fault in self._random.sample(faults, len(faults)):
            fault.close()
            time.sleep(self._random.choice(GAPS_SECONDS))
        self.fault_count += len(faults)

    def _wait_for_replication(self):
        for status in self._scenario.client.list_jobs():
            if status.state == "finished":
                self._scenario.wait_for_two_copies(status)
            self._scenario.wait_for_pinned_copies(status.job_id)

    def _claim_members(self, candidates, count=1):
        """Return up to `count` random members that have no fault in this episode yet."""
        free = [member for member in candidates if member not in self._busy_members]
        members = self._random.sample(free, min(count, len(free)))
        self._busy_members.update(members)
        return members

    def _draw_process_fault(self):
        action = self._random.choice(("kill", "freeze"))
        role = self._random.choice(("worker", "agent", "node", "controller", "etcd"))
        if role in self._leaders:
            group = (
                self._cluster.controllers if role == "controller" else self._cluster.etcd_members
            )
            candidates = (
                group if self._leaders[role] in self._busy_members else [self._leaders[role]]
            )
        else:
            candidates = [n for n in self._cluster.nodes if role != "worker" or n.list_workers()]
        for member in self._claim_members(candidates):
            if role == "node" and action == "freeze":
                processes = member.list_processes()
                return self._scenario.freeze_processes("freeze node", member, processes)
            return self._scenario.inject_fault(action, "agent" if role == "node" else role, member)

    def _draw_disk_fault(self):
        kind = self._random.choice(("full", "failing", "stuck"))
        nodes = self._claim_members(self._cluster.nodes, self._random.randint(1, 2))
        return self._scenario.break_disks(kind, nodes) if nodes else None

    def _draw_power_loss(self):
        members = self._cluster.members
        members = self._claim_members(members, self._random.choice((1, 2, 4, len(members))))
        return self._cut_power(members) if members else None

    @contextlib.contextmanager
    def _cut_power(self, members):
        with self._scenario.cut_power(members):
            for node in set(members) & set(self._cluster.nodes):
                disks.save_snapshot(node)
            yield

    def _draw_data_loss(self):
        kind = self._random.choice(("empty disk", "old disk", "flipped bytes"))
        for node in self._claim_members(self._cluster.nodes):
            has_snapshot = disks.get_snapshot_path(node).exists()
            nodes = [
                node,
                *self._claim_members(self._list_host_nodes(node), len(self._cluster.nodes)),
            ]
            return self._lose_data(
                kind if has_snapshot or kind != "old disk" else "empty disk", nodes
            )

    def _list_host_nodes(self, node):
        return [other for other in self._cluster.nodes if other.host == node.host]

    @contextlib.contextmanager
    def _lose_data(self, kind, nodes):
        with self._scenario.kill_members(kind, nodes):
            for node in nodes:
                _damage_disk(kind, node)
            yield


def _damage_disk(kind, node):
    if kind == "flipped bytes":
        for path in sorted(node.directory.glob("jobs/*/*")):
            if size := path.stat().st_size:
                disks.flip_byte(path, int(random.Random(path.name).random() * size))
    elif kind == "old disk" and disks.get_snapshot_path(node).exists():
        disks.restore_snapshot(node)
    else:
        shutil.rmtree(node.directory)
