"""A model of training in which a chunk is one integer that depends on every step so far."""

import functools

from soapstone.controller.environment import PlanFailure, PlanOutline
from soapstone.optimizer.state import format_digest
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.ranges import build_ranges
from soapstone.protocol.speed import Speed
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.job import Dataset, Job, Model

CHUNK_COUNT = 12


def build_job(last_step=8, **overrides):
    """Return a job without files. The simulated planner reads its sizes from the model config."""
    fields = {
        "name": "simulated",
        "seed": 1,
        "last_step": last_step,
        "model": Model({"min_plan_nodes": 1}),
        "data": Dataset((), 8, "concatenate", None, 100, 1000, 8, 8.0),
        "global_batch_size": 4,
        "token_block": 8,
        "feature_block": 8,
        "arithmetic_version": VERSIONS.arithmetic,
    }
    return Job(**fields | overrides)


def compute_gradient(job, step):
    return hash((job.seed, job.get_positions(step).start))


def apply_gradient(value, gradient):
    return hash((value, gradient))


def update_value(value, job, step):
    return apply_gradient(value, compute_gradient(job, step))


def compute_digest(values, step):
    return format_digest(sum(hash((chunk, step, value)) for chunk, value in values.items()))


@functools.cache
def compute_reference_digest(seed, step):
    job = build_job(seed=seed)
    values = {chunk: chunk for chunk in range(CHUNK_COUNT)}
    for number in range(1, step + 1):
        values = {chunk: update_value(value, job, number) for chunk, value in values.items()}
    return compute_digest(values, step)


def select_fitting_nodes(job, nodes):
    """Return those of `nodes` that are large enough, or none if they do not suffice together."""
    config = job.model.config
    nodes = [
        node
        for node in nodes
        if node.memory_bytes >= config.get("node_memory_bytes", 0)
        and node.disk_bytes >= config.get("node_disk_bytes", 0)
    ]
    memory_gib = sum(node.memory_bytes for node in nodes) / 2**30
    return nodes if memory_gib >= config["min_plan_nodes"] else []


def plan_job(request, generator):
    """Give the chunks to random owners among all offered nodes, or all but the stragglers."""
    job = decompress_value(request.specification, Specification).job
    names = tuple(node.name for node in select_fitting_nodes(job, request.cluster.nodes))
    if not names:
        reason = f"the model does not fit on {len(request.cluster.nodes)} nodes"
        return PlanFailure(reason, is_input_error=True)
    fast = tuple(name for name in names if request.speeds.get(name, Speed()).cpu > 0.5)
    if request.omitted_nodes:
        fast = tuple(name for name in names if name not in request.omitted_nodes)
    is_eviction = request.running and job.model.config["min_plan_nodes"] <= len(fast) < len(names)
    names = fast if is_eviction else names
    owners = [generator.randrange(len(names)) for _ in range(CHUNK_COUNT)]
    return PlanOutline(
        plan=compress_value((names, owners)),
        nodes=names,
        node_count=len(names),
        owned_chunks=tuple(
            build_ranges(chunk for chunk, owner in enumerate(owners) if owner == index)
            for index in range(len(names))
        ),
        chunk_count=CHUNK_COUNT,
        state_bytes=job.model.config.get("state_bytes", 1000),
        log_bytes=job.model.config.get("log_bytes", 0),
        step_seconds=4 / len(names),
        running_step_seconds=100.0 if is_eviction else None,
    )
