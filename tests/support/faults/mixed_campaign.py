"""The faults of `phase_campaign.py` and further ones, on jobs that combine most features.

Jobs have masks, experts, int8, wide replicas, lanes and slices. Nodes store over several streams,
and write backups of several parts to S3 or to a path.
"""

import contextlib
import errno
import functools
import itertools
import logging
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter

import fsspec
import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.controller.options import EtcdOptions
from soapstone.data.dataset import freeze_dataset
from soapstone.node import backups
from soapstone.planner.planning import build_plan, plan_job
from soapstone.runtime import worker
from soapstone.spec.job import Checkpoint
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.commands import wait_until
from tests.support.engines import build_cluster
from tests.support.faults import checker, disks, injector, patches, phase_campaign
from tests.support.faults.cluster import TOKEN, Cluster, send_signal
from tests.support.faults.etcd_proxy import EtcdProxy
from tests.support.faults.injector import FailpointFlip, Injector
from tests.support.faults.launcher import REPOSITORY_PATH, Launcher
from tests.support.faults.phase_campaign import NODE_COUNT, PhaseCampaign
from tests.support.faults.recorder import Recorder, compute_backup_digest
from tests.support.faults.scenario import Scenario
from tests.support.jobs import EOS_TOKEN_ID, build_tiny_job
from tests.support.s3 import serve_s3

FAMILIES = ("qwen3_moe", "gpt2", "olmoe", "qwen2", "mixtral", "gemma3_text", "llama")
LAYOUTS = (
    ((range(8), 2),),
    ((range(4), 1), (range(4, 8), 1)),
    ((range(4), 2), (range(4, 8), 2)),
    ((range(6), 2),),
    ((range(4), 1), (range(2, 8), 2), (range(3), 1)),
)
"""The nodes and the width of each stage."""
JOB_STEP_COUNT = 60
BACKUP_INTERVAL = 20
STREAM_COUNT = 3
SLICED_SEQUENCE_LENGTH = 272

# A handler of `pass.computed` would turn off the fused checksums.
FAILPOINT_FLIPS = {
    kind: flip
    for kind, flip in injector.FAILPOINT_FLIPS.items()
    if flip.failpoint != "pass.computed"
} | {
    "activation": FailpointFlip("pass.starting", 0.01),
    "sent activation": FailpointFlip("activation.sending", 0.05),
    "received multipliers": FailpointFlip("multipliers.received"),
}
MEMORY_FLIPS = injector.MEMORY_FLIPS | {
    key.replace("_", " "): key
    for key in ("owned_multipliers", "multipliers", "prepared_weights", "previous_weights")
}
FLIP_KINDS = (*FAILPOINT_FLIPS, *MEMORY_FLIPS, *injector.ENGINE_FLIPS)
FLIP_PROBABILITY = 0.5

CLUSTER_FAULTS = (
    *("hand over and erase", "terminate all", "churn", "power loss", "restore"),
    *("etcd partition", "etcd partition", "full disks", "nearly full disks", "object store"),
)
NEARLY_FULL_ERROR_PROBABILITY = 0.1
OBJECT_STORE_FAULT_PROBABILITY = 0.3
OBJECT_STORE_REPLIES = {
    "errors": (500, "InternalError"),
    "denied": (403, "AccessDenied"),
    "hang": None,
}
CHURN_KILL_COUNT = 8
HANDOVER_TIMEOUT_SECONDS = 45
EXIT_TIMEOUT_SECONDS = 30


def install_features(environment):
    """Give the member several commit streams, small parts of backups, and the S3 `environment`."""
    os.environ.update(environment)
    worker.count_commit_streams = lambda *_: STREAM_COUNT
    module_name = "tests.support.faults.small_backup_parts"
    patches.wrap_function(
        backups, "connect_to_child", lambda original, _, *rest: original(module_name, *rest)
    )

    def write_or_fail(original, descriptor, *arguments):
        """Fail single writes, so that some streams of a step succeed."""
        if random.random() < NEARLY_FULL_ERROR_PROBABILITY:
            path = patches._get_path(descriptor)
            is_segment = path.match("jobs/*/*.partial")
            if is_segment and patches.get_disk_fault_path(path.parents[2], "nearly full").exists():
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return original(descriptor, *arguments)

    patches.wrap_function(os, "pwrite", write_or_fail)


def build_case(directory, seed, backup_url):
    """Return the job and the plan of `seed`."""
    generator = random.Random(seed)
    is_sliced = generator.random() < 0.3
    sequence_length = SLICED_SEQUENCE_LENGTH if is_sliced else 32
    family = FAMILIES[seed % len(FAMILIES)]
    packing = generator.choice(("concatenate", "document"))
    job = build_tiny_job(
        directory,
        family,
        config={"n_positions" if family == "gpt2" else "max_position_embeddings": 512},
        sequence_length=sequence_length,
        token_count=20_000,
        packing=packing,
        precision=("int8", "fp32", "bf16")[seed % 3],
        last_step=JOB_STEP_COUNT,
        gradient_version=2,
        global_batch_size=8 if is_sliced else 12,
        token_block=16 if is_sliced else 8,
        validation_token_count=600,
        validate_every=5,
        checkpoint=Checkpoint(
            keep_every=10,
            keep_latest=2,
            backup_url=backup_url,
            backup_every=BACKUP_INTERVAL,
            snapshot_every=generator.choice((1, 3, 8)),
        ),
    )
    if generator.random() < 0.7:
        mask = np.repeat(np.random.default_rng(seed).random(1000) < 0.5, 20)
        mask.astype(np.uint8).tofile(directory / "train.bin.loss")
        arguments = sequence_length, packing, EOS_TOKEN_ID, job.model.config["vocab_size"]
        job = replace(
            job, data=freeze_dataset([str(directory / "train.bin")], "uint16", *arguments)
        )
        assert job.data.has_masks
    layout = LAYOUTS[seed % len(LAYOUTS)]
    (wide,) = plan_job(job, build_cluster(2), "tensor").strategy.stages
    cuts = [len(wide.splits) * index // len(layout) for index in range(len(layout) + 1)]
    stages = tuple(
        Stage(
            wide.splits[start:stop] if width > 1 else (Split(),) * (stop - start),
            tuple(zip(*[iter(nodes)] * width, strict=True)),
            defer_weight_gradients=generator.random() < 0.6,
        )
        for (nodes, width), (start, stop) in zip(layout, itertools.pairwise(cuts), strict=True)
    )
    strategy = Strategy(stages, job.max_sample_tokens, retains_gradients=True)
    plan = build_plan(job, build_cluster(max(nodes.stop for nodes, _ in layout)), strategy)
    schedule = replace(
        plan.schedule,
        lane_count=generator.randint(1, 3),
        sliced_count=2 * is_sliced,
        backward_sliced_count=2 * is_sliced,
    )
    return job, replace(plan, schedule=schedule)


class ProxiedCluster(Cluster):
    """Each controller reaches the etcd members through its own `proxies`."""

    def __init__(self, *arguments):
        self.proxies = {}
        super().__init__(*arguments)

    def _build_controller(self, index, port, node_count):
        options = self.etcd_options
        proxies = [EtcdProxy(url) for url in options.endpoints]
        for proxy in proxies:
            self._cleanup.callback(proxy.close)
        self.etcd_options = EtcdOptions(endpoints=tuple(proxy.url for proxy in proxies))
        member = super()._build_controller(index, port, node_count)
        self.etcd_options = options
        self.proxies[member] = proxies
        return member


class BackupWatcher:
    """Loads each backup as soon as its manifest appears, and keeps its digest or its error."""

    def __init__(self, directory, s3):
        self.digests = {}
        self._directory = directory
        self._s3 = s3
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._watch_backups, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopped.set()
        self._thread.join()

    def read_backups(self, known=()):
        """Return the digest of each complete backup, by (job id, step), except the `known`."""
        urls = [str(path.parent) for path in self._directory.glob("*/step-*/state.json")]
        names = self._s3.filesystem.find("corpus")
        urls += [f"s3://{n.rpartition('/')[0]}" for n in names if n.endswith("/state.json")]
        digests = {}
        for url in urls:
            *_, job_id, name = url.split("/")
            if (key := (job_id, int(name.removeprefix("step-")))) not in known:
                try:
                    digests[key] = self._compute_digest(url)
                except Exception as error:
                    digests[key] = repr(error)
        return digests

    def _compute_digest(self, url):
        """The mock server is slow at the many range requests of a read in place."""
        if not url.startswith("s3://"):
            return compute_backup_digest(url)
        with tempfile.TemporaryDirectory() as directory:
            self._s3.filesystem.get(f"{url}/", directory, recursive=True)
            return compute_backup_digest(directory)

    def _watch_backups(self):
        while not self._is_stopped.wait(1.0):
            self.digests |= self.read_backups(self.digests)


def run_mixed_campaign(directory, seed, fault_count):
    """Inject at least `fault_count` faults, and raise AssertionError if a promise is broken."""
    directory.mkdir(parents=True)
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    with contextlib.ExitStack() as stack:
        monkeypatch = stack.enter_context(pytest.MonkeyPatch.context())
        s3 = stack.enter_context(serve_s3(directory, monkeypatch))
        monkeypatch.setenv("FSSPEC_S3_ENDPOINT_URL", s3.endpoint)
        launcher = stack.enter_context(Launcher())
        s3.set_key("node")
        credentials = {"key": "watcher", "secret": "test", "endpoint_url": s3.endpoint}
        monkeypatch.setitem(fsspec.config.conf, "s3", credentials)
        is_s3 = seed % 4 < 3
        job, plan = build_case(directory, seed, s3.url if is_s3 else str(directory / "backups"))
        flips = Injector(directory / "injector", FAILPOINT_FLIPS, MEMORY_FLIPS)
        paths = os.pathsep.join(filter(None, (os.environ.get("PYTHONPATH"), str(REPOSITORY_PATH))))
        mutations = (
            phase_campaign.add_breakpoints,
            flips.install_in_member,
            functools.partial(install_features, {"PYTHONPATH": paths}),
        )
        controller_count = 3 if seed % 2 else 1
        cluster = stack.enter_context(
            ProxiedCluster(launcher, directory / "cluster", NODE_COUNT, controller_count, mutations)
        )
        recorder = stack.enter_context(
            Recorder(directory / "record.jsonl", cluster.address, TOKEN, job, plan=plan)
        )
        watcher = stack.enter_context(BackupWatcher(directory / "backups", s3))
        wait_until(lambda: recorder.commit_count)
        scenario = Scenario(cluster, recorder)
        campaign = MixedCampaign(scenario, random.Random(seed), flips, s3)
        while campaign.fault_count < fault_count:
            campaign.run_episode()
        scenario.check_promises()
        check_backups(scenario, watcher)
        logs = "".join(node.log_path.read_text() for node in cluster.nodes)
        assert "failed (internal)" not in logs
        counts = {text: logs.count(text) for text in ("builds on", "(corruption)", "unproven")}
        counts["backups"] = len(watcher.digests)
        print(f"seed {seed}: {counts | campaign.counts}", file=sys.stderr)


def check_backups(scenario, watcher):
    """Each backup was whole when it appeared, and each due step has one or is reported."""
    client = scenario.client
    scenario.wait_until(lambda: all(s.pending_backup_step is None for s in client.list_jobs()))
    reference = checker.Reference(scenario.recorder.job).get_steps(JOB_STEP_COUNT)
    final_digests = watcher.read_backups()
    for key, digest in (*watcher.digests.copy().items(), *final_digests.items()):
        assert digest == reference[key[1]].digest, (key, digest)
    for status in client.list_jobs():
        steps = {step for job_id, step in final_digests if job_id == status.job_id}
        due_steps = set(range(BACKUP_INTERVAL, status.step + 1, BACKUP_INTERVAL))
        assert due_steps <= steps.union(status.missing_backup_steps), (steps, status)
        assert status.state != "finished" or JOB_STEP_COUNT in steps, status


class MixedCampaign(PhaseCampaign):
    """Replaces about half of the faults by `CLUSTER_FAULTS`, and flips bits around many.

    `counts` has the flips, the disks erased after a hand-over, and the hand-overs that timed out.
    """

    def __init__(self, scenario, generator, flips, s3):
        super().__init__(scenario, generator)
        self.counts = Counter()
        self._flips = flips
        self._s3 = s3
        self._has_cluster_fault = False
        self._has_snapshot = False

    def run_episode(self):
        scenario = self._scenario
        self._has_cluster_fault = False
        for status in scenario.client.list_jobs():
            if status.state == "finished":
                scenario.wait_for_two_copies(status)
                scenario.wait_for_pinned_copies(status.job_id)
        with scenario.record_fault("episode", "cluster"):
            super().run_episode()
            self._flips.disarm_faults()
        for kind, target in self._flips.pop_injected():
            with scenario.record_fault(f"flip {kind}", target):
                self.counts["flips"] += 1

    def _inject_fault(self, faults, kind, held_member):
        if self._random.random() < FLIP_PROBABILITY:
            for flip_kind in self._random.sample(FLIP_KINDS, 2):
                self._flips.arm_fault(flip_kind)
                self._log_line(f"armed {flip_kind}")
            time.sleep(self._random.choice((0, 0.05, 0.3)))
        if self._has_cluster_fault or self._random.random() < 0.5:
            super()._inject_fault(faults, kind, held_member)
            return
        has_etcd = bool(self._cluster.etcd_members)
        kinds = [kind for kind in CLUSTER_FAULTS if has_etcd or kind != "etcd partition"]
        kind = self._random.choice(kinds)
        self._has_cluster_fault = True
        self._log_line(kind)
        faults.enter_context(getattr(self, f"_inject_{kind.replace(' ', '_')}")())
        self.fault_count += 1

    def _claim_members(self, candidates, count):
        free = [member for member in candidates if member not in self._busy_members]
        members = self._random.sample(free, min(count, len(free)))
        self._busy_members.update(members)
        self._log_line(" ".join(member.name for member in members))
        return members

    @contextlib.contextmanager
    def _inject_hand_over_and_erase(self):
        """A node that has handed over is not needed any more, so it returns with an empty disk."""
        nodes = self._claim_members(self._cluster.nodes, self._random.randint(2, 4))
        offsets = {node: node.log_path.stat().st_size for node in nodes}
        with self._scenario.record_fault("hand over and erase", str(len(nodes))):
            send_signal([node.process for node in nodes], signal.SIGTERM)
            yield
            self._wait_for_exits(nodes)
            for node in nodes:
                if b"has handed over" in node.log_path.read_bytes()[offsets[node] :]:
                    self.counts["erased after a hand-over"] += 1
                    shutil.rmtree(node.directory)
            for node in nodes:
                node.start()

    @contextlib.contextmanager
    def _inject_terminate_all(self):
        cluster = self._cluster
        candidates = cluster.nodes + cluster.controllers * self._random.randint(0, 1)
        members = self._claim_members(candidates, len(candidates))
        with self._scenario.record_fault("terminate all", str(len(members))):
            send_signal([member.process for member in members], signal.SIGTERM)
            yield
            self._wait_for_exits(members)
            for member in members:
                member.start()

    def _wait_for_exits(self, members):
        """An earlier fault of the episode may block a hand-over, so a second signal follows."""
        for timeout_seconds in (HANDOVER_TIMEOUT_SECONDS, EXIT_TIMEOUT_SECONDS):
            with contextlib.suppress(AssertionError):
                wait_until(lambda: not any(m.is_running for m in members), timeout_seconds)
                return
            running = [member for member in members if member.is_running]
            self._log_line(f"still running: {[member.name for member in running]}")
            self.counts["second signals"] += 1
            send_signal([member.process for member in running], signal.SIGTERM)
        raise AssertionError(f"{[member.name for member in running]} ignored a second SIGTERM")

    @contextlib.contextmanager
    def _inject_churn(self):
        nodes = self._claim_members(self._cluster.nodes, NODE_COUNT - 2)
        yield
        for node in self._random.choices(nodes, k=CHURN_KILL_COUNT):
            with self._scenario.kill_members("churn", [node]):
                time.sleep(self._random.uniform(0, 1.5))

    def _inject_power_loss(self):
        members = self._cluster.members
        count = self._random.choice((2, 4, len(members)))
        return self._scenario.cut_power(self._claim_members(members, count))

    @contextlib.contextmanager
    def _inject_restore(self):
        """Roll back or erase the metadata store. The first such fault only takes the snapshot."""
        cluster = self._cluster
        stores = cluster.etcd_members or cluster.controllers
        if self._busy_members.intersection(cluster.controllers):
            yield
            return
        is_controller_killed = stores == cluster.controllers or self._random.random() < 0.5
        members = {*stores, *cluster.controllers * is_controller_killed}
        self._busy_members.update(cluster.controllers)
        kind = self._random.choice(("old", "old", "lost"))
        kind = kind if self._has_snapshot or kind == "lost" else "saved"
        self._has_snapshot |= kind == "saved"
        self._log_line(f"{kind} metadata, controllers killed: {is_controller_killed}")
        with self._scenario.kill_members(f"{kind} metadata", list(members)):
            for member in stores:
                if kind == "lost":
                    shutil.rmtree(member.directory)
                else:
                    (disks.restore_snapshot if kind == "old" else disks.save_snapshot)(member)
            yield

    @contextlib.contextmanager
    def _inject_etcd_partition(self):
        proxies = self._cluster.proxies
        held = [p for member in proxies for p in proxies[member]]
        if self._random.random() < 0.8:
            held = proxies[self._controller][: self._random.choice((1, 2, 3, 3))]
        directions = self._random.choice((["request"], ["reply"], ["request", "reply"]))
        self._log_line(f"{directions} of {len(held)} proxies")
        with self._scenario.record_fault("etcd partition", str(directions)):
            for proxy, direction in itertools.product(held, directions):
                getattr(proxy, f"may_{direction}").clear()
            yield
            time.sleep(self._random.choice((0, 3, 8, 15)))
            for proxy in held:
                proxy.release_traffic()

    def _inject_full_disks(self):
        nodes = self._claim_members(self._cluster.nodes, self._random.choice((1, 2, 4, 7)))
        return self._scenario.break_disks("full", nodes)

    def _inject_nearly_full_disks(self):
        nodes = self._claim_members(self._cluster.nodes, self._random.choice((1, 4, 8)))
        return self._scenario.break_disks("nearly full", nodes)

    @contextlib.contextmanager
    def _inject_object_store(self):
        """Fail or hold some of the nodes' requests."""
        mode = self._random.choice(list(OBJECT_STORE_REPLIES))
        has_ended = threading.Event()

        def intercept_request(request):
            if "Credential=node/" not in request.headers.get("Authorization", ""):
                return None
            if random.random() > OBJECT_STORE_FAULT_PROBABILITY:
                return None
            if mode == "hang":
                has_ended.wait()
            return OBJECT_STORE_REPLIES[mode]

        self._log_line(mode)
        with self._scenario.record_fault(f"object store {mode}", "s3"):
            self._s3.intercept = intercept_request
            try:
                yield
                time.sleep(self._random.choice((8, 20, 35)))
            finally:
                self._s3.intercept = lambda request: None
                has_ended.set()
