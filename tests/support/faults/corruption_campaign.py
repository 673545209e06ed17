"""A random campaign of flipped bits and read errors, alone and among crashes and lost disks."""

import contextlib
import itertools
import random
import shutil
from collections import Counter, defaultdict

from msgspec.structs import replace

from soapstone.controller.metadata.checksummed_store import ALL_KEYS
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.spec.job import Checkpoint, Resources
from tests.support.etcd import call_until_available, flip_database_byte
from tests.support.faults import injector as kinds
from tests.support.faults.campaign import STRATEGIES, Campaign
from tests.support.faults.cluster import TOKEN, Cluster
from tests.support.faults.injector import Injector
from tests.support.faults.patches import get_disk_fault_path
from tests.support.faults.recorder import Recorder
from tests.support.faults.scenario import Scenario
from tests.support.faults.shared_campaign import build_relay_plan, check_backups
from tests.support.jobs import TINY_CONFIGS, build_tiny_job
from tests.support.large_gradients import LARGE_CONFIG

JOB_STEP_COUNT = 60
KEPT_INTERVAL = 13
BACKUP_INTERVAL = 25
RELAY_NODE_COUNT = 4
PLAN_KINDS = (*STRATEGIES, "relays")
LARGE_GRADIENT_PROBABILITY = 0.2
ISOLATED_FAULTS_PER_EPISODE = 6
MAX_PROGRESS_WAIT_COUNT = 2
ETCD_PATTERN_BYTES = 16
# etcd stores revisions and lengths before and after a key, and its log position after this name.
ETCD_HEADER_BYTES = 19
ETCD_TRAILER_BYTES = 8
ETCD_INDEX_NAME = b"consistent_index"
REPLACEMENT_PROBABILITY = 0.4

ETCD_ENTRY = "etcd key or value"
ETCD_STRUCTURE = "etcd structure"
CORRUPTION_KINDS = (*kinds.ARMED_KINDS, kinds.UNREADABLE_DISK, ETCD_ENTRY, ETCD_STRUCTURE)


def run_corruption_campaign(
    launcher, directory, seed, fault_count, families=TINY_CONFIGS, precision=None
):
    """Inject `fault_count` or more of `CORRUPTION_KINDS`, and assert that all promises hold.

    28 consecutive seeds have every combination of plan kind, durable format, and float32 or
    bfloat16, which `precision` replaces. The seed fixes the order of the kinds, but not the times
    of the flips or their bits.
    """
    generator = random.Random(seed)
    plan_kind = PLAN_KINDS[seed % len(PLAN_KINDS)]
    job = _build_job(directory, seed, plan_kind, generator, families)
    job = replace(job, precision=precision or job.precision)
    planning = {"strategy": plan_kind}
    if plan_kind == "relays":
        exchange = generator.choice(("host", "rack", "ring"))
        planning = {"plan": build_relay_plan(job, RELAY_NODE_COUNT, exchange)}
    injector = Injector(directory / "injector")
    injector.install_in_client()
    node_count = generator.randint(RELAY_NODE_COUNT, 5)
    mutations = [injector.install_in_member]
    with (
        Cluster(launcher, directory / "cluster", node_count, 3, mutations) as cluster,
        Recorder(directory / "record.jsonl", cluster.address, TOKEN, job, **planning) as recorder,
    ):
        scenario = Scenario(cluster, recorder)
        scenario.wait_for_progress()
        campaign = CorruptionCampaign(scenario, generator, injector)
        while campaign.corruption_counts.total() < fault_count:
            campaign.run_episode()
        campaign.replace_corrupt_member()
        scenario.check_promises()
        check_backups(scenario, recorder, directory / "backups")
        quarantines = [node.quarantine for node in cluster.client.list_nodes() if node.quarantine]
        assert not quarantines, quarantines


def _build_job(directory, seed, plan_kind, generator, families):
    has_large_gradients = generator.random() < LARGE_GRADIENT_PROBABILITY
    return build_tiny_job(
        directory,
        "llama" if has_large_gradients else generator.choice(sorted(families)),
        config=LARGE_CONFIG if has_large_gradients else None,
        packing=generator.choice(("concatenate", "document")),
        last_step=JOB_STEP_COUNT,
        global_batch_size=2 if plan_kind == "random" else 8,  # Random plans send far more messages.
        precision=("fp32", "bf16")[seed % 2],
        validation_token_count=300,
        validate_every=7,
        checkpoint=Checkpoint(
            keep_every=KEPT_INTERVAL,
            keep_latest=JOB_STEP_COUNT // KEPT_INTERVAL,
            backup_url=str(directory / "backups"),
            backup_every=BACKUP_INTERVAL,
            snapshot_every=(1, generator.choice((3, 8)))[seed // 2 % 2],
        ),
        resources=Resources(min_nodes=3),
    )


class CorruptionCampaign(Campaign):
    """Adds corruption to the overlapping faults of an episode, and injects more of it after each.

    A crash can discard a flip before it has an effect. So the later faults are isolated: the job
    must commit steps after each. At most one etcd member is corrupt, for one or more episodes.
    `corruption_counts` has the faults that took place, by kind.
    """

    def __init__(self, scenario, generator, injector):
        super().__init__(scenario, generator)
        self.corruption_counts = Counter()
        self._injector = injector
        self._kinds = itertools.cycle(generator.sample(kinds.ARMED_KINDS, len(kinds.ARMED_KINDS)))
        self._corrupt_member = None
        self._is_replacement_due = False
        self._etcd_entries = []

    def run_episode(self):
        super().run_episode()
        self._record_injected()
        for kind in itertools.islice(self._kinds, ISOLATED_FAULTS_PER_EPISODE):
            self._inject_isolated(kind)

    def replace_corrupt_member(self):
        """Replace the corrupt etcd member, if there is one, as docs/operations.md describes."""
        if member := self._corrupt_member:
            with self._scenario.kill_members("replace etcd", [member]):
                shutil.rmtree(member.directory)
                self._cluster.replace_etcd_member(member)
            self._corrupt_member = None
            self._is_replacement_due = False

    def _inject_isolated(self, kind):
        """Inject one fault of `kind`, or none if the plan does not reach its failpoint in time."""
        scenario = self._scenario
        self._injector.arm_fault(kind)
        if kind == kinds.LOADED_STATE:
            job_id = scenario.recorder.status.job_id
            scenario.client.pause_job(job_id)
            scenario.client.resume_job(job_id)
        for _ in range(MAX_PROGRESS_WAIT_COUNT):
            if self._injector.is_armed(kind):
                scenario.wait_for_progress()
        self._record_injected()

    def _record_injected(self):
        self._injector.disarm_faults()
        self._scenario.wait_for_progress()
        for kind, target in self._injector.pop_injected():
            self._record_corruption(kind, target)

    def _record_corruption(self, kind, target):
        with self._scenario.record_fault(kind, target):
            self.corruption_counts[kind] += 1

    def _list_draws(self):
        return [*super()._list_draws(), *[self._draw_unreadable_disks] * 2]

    def _inject_faults(self, draws):
        if self._random.random() < REPLACEMENT_PROBABILITY or self._is_replacement_due:
            self.replace_corrupt_member()
        ended_names = [other.name for other in self._cluster.members if not other.is_running]
        assert not ended_names, f"{ended_names} ended without being killed"
        with contextlib.closing(EtcdStore(self._cluster.etcd_options)) as store:
            self._etcd_entries, _ = call_until_available(store.read_stored, [ALL_KEYS])
        armed_draws = [self._draw_armed_fault] * self._random.randint(1, 3)
        draws = [*draws, *armed_draws, self._draw_etcd_flip]
        super()._inject_faults(self._random.sample(draws, len(draws)))

    def _draw_armed_fault(self):
        self._injector.arm_fault(self._random.choice(kinds.ARMED_KINDS))
        return contextlib.nullcontext()

    @contextlib.contextmanager
    def _draw_unreadable_disks(self):
        nodes = self._cluster.nodes
        nodes = self._random.sample(nodes, self._random.choice((1, 2, len(nodes))))
        paths = [get_disk_fault_path(node.directory, "unreadable") for node in nodes]
        with self._scenario.record_fault("read errors", ",".join(node.name for node in nodes)):
            for path in paths:
                path.touch()
            yield
            for path in paths:
                path.unlink(missing_ok=True)

    def _draw_etcd_flip(self):
        members = [self._corrupt_member] if self._corrupt_member else self._cluster.etcd_members
        for member in self._claim_members(members):
            return self._corrupt_database(member, is_stopped=self._random.random() < 0.5)

    @contextlib.contextmanager
    def _corrupt_database(self, member, is_stopped):
        kind, pattern, offset = self._draw_etcd_byte()
        mask = 1 << self._random.randrange(8)
        with contextlib.ExitStack() as stack:
            if is_stopped:
                stack.enter_context(self._scenario.kill_members("kill etcd", [member]))
            if flip_database_byte(member.directory, pattern, offset, mask):
                self._corrupt_member = member
                self._is_replacement_due |= kind == ETCD_STRUCTURE  # It may crash at any time.
                self._record_corruption(kind, f"{member.name}: {pattern}[{offset}] ^= {mask}")
            yield

    def _draw_etcd_byte(self):
        """Return a kind, a pattern and an offset. Each top-level key prefix is equally likely."""
        entries_by_prefix = defaultdict(list)
        for key, value in self._etcd_entries:
            entries_by_prefix[key.split("/")[0]].append((key, value))
        generator = random.Random(self._random.random())  # The entries must not shift later draws.
        key, value = generator.choice(generator.choice(list(entries_by_prefix.values())))
        if generator.random() < 0.5:
            pattern = generator.choice((key.encode(), ETCD_INDEX_NAME))
            header = range(0) if pattern == ETCD_INDEX_NAME else range(-ETCD_HEADER_BYTES, 0)
            trailer = range(len(pattern), len(pattern) + ETCD_TRAILER_BYTES)
            return ETCD_STRUCTURE, pattern, generator.choice((*header, *trailer))
        start = generator.randrange(len(value) - ETCD_PATTERN_BYTES + 1)
        pattern = generator.choice((key.encode(), value[start : start + ETCD_PATTERN_BYTES]))
        return ETCD_ENTRY, pattern, generator.randrange(len(pattern))
