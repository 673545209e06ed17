"""Runs a job's engines on threads through several generations, each of which a loss may end."""

import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from soapstone.models.build import build_graph
from soapstone.models.weights import load_initial_weights
from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.planner.planning import build_plan
from soapstone.runtime.engine import Engine, StepHooks
from soapstone.runtime.monitor import SuspendedError
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.engines import build_cluster
from tests.support.jobs import build_tiny_job
from tests.support.memory_mesh import MemoryNetwork

TIMEOUT_SECONDS = 300


def build_pipeline(directory, stage_count, replica_count, retains_gradients=True, last_step=2):
    """Return a job, and a plan of eight micro-batches with one node for each replica."""
    job = build_tiny_job(directory, last_step=last_step, global_batch_size=8)
    operator_count = len(build_graph(job).operators)
    stages = tuple(
        Stage(
            (Split(),) * len(range(index, operator_count, stage_count)),
            tuple((index * replica_count + replica,) for replica in range(replica_count)),
            defer_weight_gradients=stage_count > 1,
        )
        for index in range(stage_count)
    )
    strategy = Strategy(stages, job.max_sample_tokens, retains_gradients=retains_gradients)
    return job, build_plan(job, build_cluster(stage_count * replica_count), strategy)


class Generations:
    """Replaces the controller and the stores of `job`.

    `history` has (metrics, digest) of each committed step, and `kept_counts` the number of units
    that it took from earlier generations. `engines` has the last engine of each node, by name.
    """

    def __init__(self, job):
        self.history = []
        self.kept_counts = []
        self.engines = {}
        self._job = job
        self._states = {}
        self._condition = threading.Condition()

    def run_plan(self, plan, seed=0, before_delivery=lambda: None):
        """Train until the job ends or `suspend` is called. Nodes with an engine keep its work."""
        self._plan = plan
        self._reports = defaultdict(dict)
        self._lost_names = set()
        self._is_suspended = False
        self._idle_events = {name: threading.Event() for name in plan.nodes}
        with MemoryNetwork(len(plan.nodes), seed, before_delivery=before_delivery) as network:
            self._network = network
            for index, name in enumerate(plan.nodes):
                previous = self.engines.get(name)
                kept = previous and previous.build_carryover(len(self.history))
                create_mesh = network.factories[index]
                self.engines[name] = Engine(self._job, plan, index, create_mesh, carryover=kept)
            with ThreadPoolExecutor(len(plan.nodes)) as threads:
                train = partial(self._train, len(self.history))
                futures = [threads.submit(train, name) for name in plan.nodes]
                try:
                    assert all(event.wait(TIMEOUT_SECONDS) for event in self._idle_events.values())
                finally:
                    self.suspend()
                for future in futures:
                    future.result(TIMEOUT_SECONDS)
        for name in self._lost_names:
            self.engines.pop(name).close()

    def cut_off(self, name, is_lost=True):
        """Stop the messages of node `name`. Unless it `is_lost`, it keeps its engine."""
        self._network.disconnect_node(self._plan.nodes.index(name))
        self._lost_names.update([name] * is_lost)

    def suspend(self):
        """End the generation now. It commits no further step."""
        with self._condition:
            self._is_suspended = True
            self._condition.notify_all()
        for name in self._plan.nodes:
            self.engines[name].suspend()

    def continue_step(self):
        """Commit no further step, and end the generation once each node has been idle."""
        with self._condition:
            self._is_suspended = True
            self._condition.notify_all()
        for name in self._plan.nodes:
            self.engines[name].continue_step(self._idle_events[name].set)

    def close(self):
        for engine in self.engines.values():
            engine.close()

    def _train(self, start_step, name):
        engine = self.engines[name]
        states = engine.state.chunks
        if start_step:
            for number, state in states.items():
                for target, source in zip(state, self._states[number], strict=True):
                    target[:] = source
        else:
            weights = {number: state.weights for number, state in states.items()}
            load_initial_weights(self._job, engine.graph, weights)
        exponent = self.history[-1][0].next_gradient_exponent if start_step else 0
        scalars = self.history[-1][0].optimizer_scalars if start_step else None
        try:
            engine.start(start_step, exponent, scalars)
            for step in range(start_step + 1, self._job.last_step + 1):
                wait = partial(self._wait_for_commit, step - 1)
                metrics = engine.run_step(step, StepHooks(before_update=wait, before_clearing=wait))
                kept_count = engine.kept_work.unit_count * (step == start_step + 1)
                self._report_step(name, metrics, kept_count)
        except SuspendedError:
            pass
        except BaseException:
            self.suspend()
            raise
        finally:
            self._idle_events[name].set()

    def _wait_for_commit(self, step):
        with self._condition:
            self._condition.wait_for(lambda: self._is_suspended or len(self.history) >= step)
            if len(self.history) < step:
                raise SuspendedError

    def _report_step(self, name, metrics, kept_count):
        chunks = self.engines[name].state.chunks
        states = {number: ChunkState(*map(np.copy, state)) for number, state in chunks.items()}
        with self._condition:
            reports = self._reports[metrics.step]
            reports[name] = (metrics, states)
            if self._is_suspended or len(reports) < len(self._plan.nodes):
                return
            assert len({metrics for metrics, _ in reports.values()}) == 1
            self._states = {n: state for _, part in reports.values() for n, state in part.items()}
            hashes = (hash_chunk(n, metrics.step, state) for n, state in self._states.items())
            self.history.append((metrics, format_digest(sum(hashes))))
            self.kept_counts.append(kept_count)
            self._condition.notify_all()
