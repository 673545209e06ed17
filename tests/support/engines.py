"""Runs the engines of a plan on threads of this process, without disks."""

import os
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial

import psutil

from soapstone.models.weights import load_initial_weights
from soapstone.optimizer.state import format_digest, hash_chunk
from soapstone.reference import ReferenceTrainer
from soapstone.runtime.engine import Engine
from tests.support.memory_mesh import MemoryNetwork
from tests.support.mesh import create_mesh_factories
from tests.support.planning import describe_cluster


def build_cluster(node_count):
    """Return `node_count` equal nodes on separate hosts, with enough memory and disk."""
    indices = range(node_count)
    return describe_cluster(
        node_count,
        name=[f"n{index}" for index in indices],
        host=[f"h{index}" for index in indices],
        rack=[f"r{index // 3}" for index in indices],
        memory_bytes=8 << 30,
        disk_bytes=100 << 30,
    )


def run_reference(job):
    """Return the reference's (metrics, digest) for each step."""
    trainer = ReferenceTrainer(job, 1)
    return [trainer.run_step(step) for step in range(1, job.last_step + 1)]


@contextmanager
def use_one_cpu():
    """Keep this thread and new ones on its CPU, where passing the GIL costs much less."""
    cpu_ids = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {psutil.Process().cpu_num()} & cpu_ids or cpu_ids)
    try:
        yield
    finally:
        os.sched_setaffinity(0, cpu_ids)


def run_engines(
    job,
    plan,
    timeout_seconds=300,
    before_step=lambda index, engine, step: None,
    delivery_seed=None,
    states=None,
):
    """Return (metrics, digest) for each step of `plan`, on which all nodes must agree.

    With `delivery_seed`, a `MemoryNetwork` replaces the sockets. With `states`, each node continues
    from its own.
    """
    run = partial(_run_on_meshes, job, plan, timeout_seconds, before_step, states)
    if delivery_seed is None:
        return run(create_mesh_factories(len(plan.nodes)))
    with MemoryNetwork(len(plan.nodes), delivery_seed) as network:
        return run(network.factories)


def _run_on_meshes(job, plan, timeout_seconds, before_step, states, factories):
    engines = [
        Engine(job, plan, index, factory, state=states and states[index])
        for index, factory in enumerate(factories)
    ]
    with ThreadPoolExecutor(len(engines)) as threads:
        try:
            futures = [
                threads.submit(_train, job, engine, partial(before_step, index))
                for index, engine in enumerate(engines)
            ]
            finished, unfinished = wait(futures, timeout_seconds, FIRST_EXCEPTION)
            for future in finished:
                future.result()
            assert not unfinished, f"{len(unfinished)} engines are blocked"
        finally:
            for engine in engines:
                engine.close()
    steps = []
    for reports in zip(*(future.result() for future in futures), strict=True):
        assert len({metrics for metrics, _ in reports}) == 1
        steps.append((reports[0][0], format_digest(sum(hash_sum for _, hash_sum in reports))))
    return steps


def _train(job, engine, before_step):
    states = engine.state.chunks
    if engine.state.step is None:
        load_initial_weights(job, engine.graph, {n: state.weights for n, state in states.items()})
    start_step = engine.state.step or 0
    engine.start(start_step, engine.state.gradient_exponent, engine.state.scalars)
    reports = []
    for step in range(start_step + 1, job.last_step + 1):
        before_step(engine, step)
        metrics = engine.run_step(step)
        reports.append((metrics, sum(hash_chunk(n, step, state) for n, state in states.items())))
    return reports
