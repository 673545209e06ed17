"""Seeded losses at breakpoints of a step, on plans whose survivors keep their work."""

import contextlib
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan
from soapstone.runtime.engine import Engine
from soapstone.runtime.gradient_sender import GradientSender
from soapstone.runtime.kept_work import KeptWork
from soapstone.runtime.parameters import Parameters
from soapstone.spec.job import Checkpoint
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.commands import wait_until
from tests.support.engines import build_cluster
from tests.support.faults import launcher as launcher_module
from tests.support.faults import patches
from tests.support.faults.cluster import send_signal
from tests.support.faults.partitions import PARTITION_KINDS, install_partitions
from tests.support.faults.scenario import ENDLESS_STEP_COUNT, start_scenario
from tests.support.jobs import build_tiny_job
from tests.support.large_gradients import LARGE_CONFIG

NODE_COUNT = 8
FAMILIES = ("gpt2", "qwen3_moe", "qwen2", "llama", "olmoe")
LAYOUTS = (
    (range(8),),
    (range(4), range(4, 8)),
    (range(4), range(2, 6), range(4, 8)),
    (range(3), range(3, 6)),
)
"""The nodes of each stage: one stage, separate groups, overlapping groups, and two free nodes."""
STEP_PHASES = (
    *("add", "add", "add", "flush", "compute", "reduce", "update", "validate"),
    *("before_fsync", "after_fsync", "before_commit", "after_commit"),
)
RECOVERY_PHASES = ("raise_generation", "fence", "carry_over", "load", "agree", "add", "reduce")
NODE_FAULTS = (
    *("kill worker", "kill agent", "freeze worker", "freeze agent", "freeze node"),
    *("empty disk", "terminate", "update", *PARTITION_KINDS),
)
CONTROLLER_FAULTS = ("kill controller", "freeze controller", "terminate controller")
SECOND_FAULT_PROBABILITY = 0.7
OTHER_NODE_PROBABILITY = 0.3
BREAKPOINT_TIMEOUT_SECONDS = 12
DURATIONS_SECONDS = (0.0, 0.5, 3.0, 6.0, 9.0)
PARTITION_SECONDS = (0, 0, 0, 6, 6, 33)
"""Further time of a partition: none, beyond the silence timeout, or beyond the stall timeout."""
MAX_PASS_DELAY_SECONDS = 0.001


def add_breakpoints():
    """Add partitions and the phases of kept work, and slow the passes so that faults hit them."""

    def run_node(original, options):
        install_partitions(Path(options.directory))
        original(options)

    def delay_pass(original, *arguments):
        time.sleep(random.uniform(0, MAX_PASS_DELAY_SECONDS))
        return original(*arguments)

    patches.wrap_function(launcher_module, "run_node", run_node)
    patches.wrap_function(Parameters, "start_adding", delay_pass)
    patches.BREAKPOINTS |= {
        "add": (Parameters, "start_adding", True, lambda *_: random.random() < 0.01),
        "flush": (GradientSender, "start_flush", True, lambda *_: random.random() < 0.1),
        "validate": (Engine, "compute_validation_totals", False, None),
        "carry_over": (Engine, "build_carryover", True, None),
        "agree": (KeptWork, "start_ledger", True, None),
    }


def build_case(directory, seed):
    """Return the job and the plan of `seed`."""
    generator = random.Random(seed)
    family = FAMILIES[seed % len(FAMILIES)]
    job = build_tiny_job(
        directory,
        family,
        config=LARGE_CONFIG if family == "llama" else None,
        packing=generator.choice(("concatenate", "document")),
        precision=("fp32", "int8", "bf16")[seed % 3],
        last_step=ENDLESS_STEP_COUNT,
        global_batch_size=16,
        validation_token_count=300,
        validate_every=3,
        checkpoint=Checkpoint(keep_every=10, keep_latest=2),
    )
    layout = LAYOUTS[seed % len(LAYOUTS)]
    operator_count = len(build_graph(job).operators)
    stages = tuple(
        Stage(
            (Split(),) * len(range(index, operator_count, len(layout))),
            tuple((node,) for node in nodes),
            defer_weight_gradients=len(layout) > 1,
        )
        for index, nodes in enumerate(layout)
    )
    strategy = Strategy(stages, job.max_sample_tokens)
    return job, build_plan(job, build_cluster(layout[-1].stop), strategy)


def run_phase_campaign(launcher, directory, seed, fault_count, snapshot_interval):
    """Inject at least `fault_count` faults, and raise AssertionError if a promise is broken."""
    job, plan = build_case(directory, seed)
    with start_scenario(
        launcher,
        directory,
        snapshot_interval,
        job,
        "search",
        plan,
        node_count=NODE_COUNT,
        controller_count=3 if seed % 2 else 1,
        mutations=(add_breakpoints,),
    ) as scenario:
        campaign = PhaseCampaign(scenario, random.Random(seed))
        while campaign.fault_count < fault_count:
            campaign.run_episode()
        scenario.check_promises()
        logs = "".join(node.log_path.read_text() for node in scenario.cluster.nodes)
        print(f"seed {seed}: {logs.count('builds on')} steps had kept work", file=sys.stderr)
        symptoms = ["failed (corruption)", "failed (internal)"]
        if "overflowed" not in logs:  # An overflow skips kernels, which changes their checksums.
            symptoms.append("unproven")
        for symptom in symptoms:
            assert symptom not in logs, logs[logs.index(symptom) :][:1000]


class PhaseCampaign:
    """An episode has a fault at a phase of a step, and often a second one during the recovery."""

    def __init__(self, scenario, generator):
        self.fault_count = 0
        self._scenario = scenario
        self._cluster = scenario.cluster
        self._random = generator
        self._busy_members = set()
        self._has_lost_disk = False

    def run_episode(self):
        scenario = self._scenario
        self._busy_members = set()
        self._has_lost_disk = False
        scenario.wait_for_pinned_copies(scenario.recorder.status.job_id)
        self._controller = self._cluster.find_active_controller()
        choose = self._random.choice
        with contextlib.ExitStack() as faults:
            kind = choose(choose((NODE_FAULTS, NODE_FAULTS, CONTROLLER_FAULTS)))
            with self._hold_member(choose(STEP_PHASES)) as member:
                self._inject_fault(faults, kind, member)
            if self._random.random() < SECOND_FAULT_PROBABILITY:
                has_recovery = kind.startswith(("kill", "freeze", "empty")) and kind in NODE_FAULTS
                with self._hold_member(choose(RECOVERY_PHASES) if has_recovery else None) as member:
                    kinds = ("empty disk",) * 3 + NODE_FAULTS + CONTROLLER_FAULTS
                    self._inject_fault(faults, choose(kinds), member)
            time.sleep(choose(DURATIONS_SECONDS))
        scenario.wait_for_progress()
        scenario.wait_for_nodes()

    @contextlib.contextmanager
    def _hold_member(self, phase):
        """Yield the member that is held at `phase`, or None if none reaches it in time."""
        cluster = self._cluster
        self._log_line(f"breakpoint {phase}")
        if phase is None:
            yield None
            return
        with cluster.set_breakpoint(phase) as wait_for_member:
            with contextlib.suppress(AssertionError):
                wait_until(lambda: not cluster.is_armed(phase), BREAKPOINT_TIMEOUT_SECONDS)
            try:
                (cluster.directory / f"{phase}.armed").unlink()
                member = None
            except FileNotFoundError:
                member = wait_for_member()
            yield member

    def _inject_fault(self, faults, kind, held_member):
        nodes = self._cluster.nodes
        member = held_member
        if kind in CONTROLLER_FAULTS:
            member = self._controller
        elif member not in nodes or self._random.random() < OTHER_NODE_PROBABILITY:
            member = self._random.choice(nodes)
        if member in self._busy_members or (kind == "empty disk" and self._has_lost_disk):
            return
        self._busy_members.add(member)
        self._log_line(f"{kind} {member.name}")
        faults.enter_context(self._build_fault(kind, member))
        self.fault_count += 1

    def _log_line(self, text):
        with (self._cluster.directory / "faults.log").open("a") as log:
            log.write(f"{time.strftime('%T')} {text}\n")

    def _build_fault(self, kind, member):
        scenario = self._scenario
        if kind in PARTITION_KINDS:
            return self._partition_node(kind, member)
        if kind == "freeze node":
            return scenario.freeze_processes(kind, member, member.list_processes())
        if kind == "empty disk":
            return self._empty_disk(member)
        if kind == "update":
            return self._update_job()
        if kind.startswith("terminate"):
            return self._terminate_member(kind, member)
        return scenario.inject_fault(*kind.split(), member)

    @contextlib.contextmanager
    def _partition_node(self, kind, node):
        path = patches.get_disk_fault_path(node.directory, kind)
        with self._scenario.record_fault(f"partition {kind}", node.name):
            path.touch()
            yield
            time.sleep(self._random.choice(PARTITION_SECONDS))
            path.unlink()

    @contextlib.contextmanager
    def _empty_disk(self, node):
        self._has_lost_disk = True
        with self._scenario.kill_members("empty disk", [node]):
            shutil.rmtree(node.directory)
            yield

    @contextlib.contextmanager
    def _update_job(self):
        def change_job(specification):
            job = specification.job
            job = replace(job, name=f"update-{self.fault_count}")
            checkpoint = replace(job.checkpoint, snapshot_every=self._random.randint(1, 5))
            return replace(specification, job=replace(job, checkpoint=checkpoint))

        scenario = self._scenario
        with scenario.record_fault("update", "job"):
            yield
            scenario.client.modify_job(scenario.recorder.status.job_id, change_job)

    @contextlib.contextmanager
    def _terminate_member(self, kind, member):
        with self._scenario.record_fault(kind, member.name):
            send_signal([member.process], signal.SIGTERM)
            yield
            with contextlib.suppress(AssertionError):
                wait_until(lambda: not member.is_running, BREAKPOINT_TIMEOUT_SECONDS)
            member.kill()
            member.start()
