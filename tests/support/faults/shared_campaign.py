"""A random campaign on a cluster that runs several jobs at once, with several nodes to a host."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from soapstone.planner.layout import build_strategy
from soapstone.planner.planning import build_plan, plan_job
from soapstone.planner.problem import Problem
from soapstone.protocol.api import Planning
from soapstone.spec.job import Checkpoint, Resources
from tests.support.faults import checker
from tests.support.faults.campaign import STRATEGIES, Campaign
from tests.support.faults.cluster import TOKEN, Cluster
from tests.support.faults.host_loss import check_host_loss
from tests.support.faults.recorder import Recorder, compute_backup_digest
from tests.support.faults.scenario import Scenario
from tests.support.jobs import TINY_CONFIGS, build_tiny_job
from tests.support.planning import describe_cluster

JOB_STEP_COUNT = 90
KEPT_INTERVAL = 20
BACKUP_INTERVAL = 35
# The node count, and the nodes on each host.
TOPOLOGIES = ((8, 2), (9, 3), (10, 2), (12, 2), (12, 3))


def run_shared_campaign(launcher, directory, seed, fault_count, is_extended=False, is_slow=False):
    """Inject at least `fault_count` faults, and raise AssertionError if a promise is broken.

    The jobs include both precisions and both durable formats. The first one has a given plan with
    relays, which repairs keep; the second one writes backups.
    """
    generator = random.Random(seed)
    node_count, nodes_per_host = generator.choice(TOPOLOGIES)
    options = {"nodes_per_host": nodes_per_host, "rack_count": generator.randint(1, 3)}
    with contextlib.ExitStack() as stack:
        cluster = Cluster(launcher, directory / "cluster", node_count, 3, **options)
        stack.enter_context(cluster)
        recorders = _build_recorders(directory, cluster, generator)
        scenario = Scenario(cluster, *map(stack.enter_context, recorders))
        scenario.wait_for_progress()
        campaign = SharedCampaign(scenario, generator, is_slow)
        while campaign.fault_count < fault_count:
            campaign.run_episode()
        scenario.check_promises()
        check_backups(scenario, recorders[1], directory / "backups")
        if is_extended:
            check_host_loss(scenario, generator)


def build_relay_plan(job, node_count, exchange, nodes_per_host=2):
    """Return a data-parallel plan whose weights and gradients travel through `exchange` relays."""
    hosts = [f"host{index // nodes_per_host}" for index in range(node_count)]
    nodes_per_rack = nodes_per_host * max(1, len(set(hosts)) // 2)
    cluster = describe_cluster(node_count, nodes_per_rack=nodes_per_rack, host=hosts)
    hardware = Problem(job, cluster).hardware
    data = plan_job(job, cluster, "data").strategy
    strategy = build_strategy(hardware, data.stages, data.micro_batch_tokens, exchange)
    return build_plan(job, cluster, strategy)


def _build_recorders(directory, cluster, generator):
    """Return a recorder for each random job.

    The first job asks for half of the nodes, so a lost node often makes the jobs alternate.
    """
    node_count = len(cluster.nodes)
    job_count = generator.randint(2, 3)
    precisions = generator.sample(("fp32", "bf16"), 2) * 2
    intervals = [*generator.sample((1, generator.choice((3, 8))), 2), generator.choice((1, 4))]
    recorders = []
    for index in range(job_count):
        job = build_tiny_job(
            directory / f"job{index}",
            generator.choice(sorted(TINY_CONFIGS)),
            packing=generator.choice(("concatenate", "document")),
            seed=index,
            last_step=JOB_STEP_COUNT,
            precision=precisions[index],
            validation_token_count=300,
            validate_every=7,
            checkpoint=Checkpoint(
                keep_every=KEPT_INTERVAL,
                keep_latest=2,
                backup_url=str(directory / "backups") if index == 1 else None,
                backup_every=BACKUP_INTERVAL if index == 1 else None,
                snapshot_every=intervals[index],
            ),
            resources=Resources(
                min_nodes=node_count // (2 * job_count if index else 2) + bool(index)
            ),
        )
        if index == 0:
            exchange = generator.choice(("host", "rack"))
            planning = {"plan": build_relay_plan(job, job.resources.min_nodes, exchange)}
        else:
            planning = {"strategy": generator.choice(("random", generator.choice(STRATEGIES)))}
        path = directory / f"job{index}" / "record.jsonl"
        recorders.append(Recorder(path, cluster.address, TOKEN, job, **planning))
    return recorders


def check_backups(scenario, recorder, backup_directory):
    """Assert that every backup has the reference's state, and that the last step has one."""
    client = scenario.client
    last_step = recorder.job.last_step
    scenario.wait_until(lambda: all(s.pending_backup_step is None for s in client.list_jobs()))
    reference = checker.Reference(recorder.job).get_steps(last_step)
    for job_id in recorder.job_ids:
        paths = backup_directory.glob(f"{job_id}/step-*/state.json")
        directories = {int(path.parent.name.removeprefix("step-")): path.parent for path in paths}
        assert last_step in directories or client.get_status(job_id).step < last_step, job_id
        for step, directory in directories.items():
            assert compute_backup_digest(directory) == reference[step].digest, directory


class SharedCampaign(Campaign):
    """Adds the loss of a whole host or of all planners, and users' and operators' requests."""

    def _list_draws(self):
        draws = self._draw_host_loss, self._draw_planner_loss, self._draw_drain, self._draw_update
        return [*super()._list_draws(), *draws]

    def _draw_planner_loss(self):
        for member in self._claim_members([self._leaders["controller"]]):
            return self._scenario.kill_processes("kill planners", member, member.list_children())

    def _draw_host_loss(self):
        nodes = self._list_host_nodes(self._random.choice(self._cluster.nodes))
        nodes = self._claim_members(nodes, len(nodes))
        return self._cut_power(nodes) if nodes else None

    def _draw_drain(self):
        nodes = self._claim_members(self._cluster.nodes, self._random.randint(1, 2))
        return self._drain_nodes([node.name for node in nodes]) if nodes else None

    def _draw_update(self):
        job_id = self._random.choice(self._scenario.recorders[1:]).status.job_id
        planning = Planning(self._random.choice(STRATEGIES), self._random.randrange(1000))
        return self._update_job(job_id, planning)

    @contextlib.contextmanager
    def _drain_nodes(self, names):
        client = self._scenario.client
        with self._scenario.record_fault("drain", ",".join(names)):
            self._send_in_background(lambda: client.set_draining(names, True))
            yield
            self._send_in_background(lambda: client.set_draining(names, False))

    @contextlib.contextmanager
    def _update_job(self, job_id, planning):
        client = self._scenario.client

        def update_job():
            client.update_job(job_id, replace(client.get_specification(job_id), planning=planning))
            assert client.get_specification(job_id).planning == planning

        with self._scenario.record_fault("update", job_id):
            self._send_in_background(update_job)
            yield

    def _inject_faults(self, draws):
        """Inject `draws`, and send requests in order on a thread, since other faults block them."""
        with ThreadPoolExecutor(1) as self._sender:
            self._requests = []
            super()._inject_faults(draws)
        for request in self._requests:
            request.result()

    def _send_in_background(self, send):
        self._requests.append(self._sender.submit(send))
