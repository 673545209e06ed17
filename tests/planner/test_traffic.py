"""The bytes that relays, bfloat16 and packing save, and the search's choice among them."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.graph.operators.experts import Experts
from soapstone.planner.cost import rates
from soapstone.planner.layout import build_strategy
from soapstone.planner.planning import build_plan, find_plan, plan_job, simulate_plan
from soapstone.planner.problem import Problem
from soapstone.spec.job import Model
from tests.support.planning import FULL_STATE, describe_cluster, describe_job

SLOW_NETWORK = {"network_gbit_s": 1.0, "network_cpu_seconds_per_gb": 4.0}
HOSTS = [f"host{index // 4}" for index in range(12)]


def count_exchanged_bytes(job, cluster, strategy):
    """Return the bytes that leave all hosts in a step, without the second copy of the state."""
    _, problem, _, simulation = simulate_plan(job, cluster, build_plan(job, cluster, strategy))
    busy = zip(problem.hardware.resources, simulation.busy_seconds, strict=True)
    seconds = sum(value for resource, value in busy if resource.kind == "NIC out")
    return seconds / problem.hardware.nic_byte_seconds[0] - 12 * problem.graph.parameter_count


def test_host_relays_send_each_chunk_once_to_each_other_host():
    job = describe_job(is_tied=True, checkpoint=FULL_STATE)
    cluster = describe_cluster(12, host=HOSTS)
    plan, problem, *_ = find_plan(job, cluster, "data")
    element_bytes = 4 - rates.DELTA_SAVED_BYTES + rates.PACKED_GRADIENT_BYTES
    copy_bytes = problem.graph.parameter_count * element_bytes
    for name, copy_count in [("direct", 8), ("host", 2)]:
        strategy = build_strategy(
            problem.hardware, plan.strategy.stages, plan.strategy.micro_batch_tokens, name
        )
        byte_count = count_exchanged_bytes(job, cluster, strategy)
        assert byte_count == pytest.approx(copy_count * copy_bytes, rel=0.01)


@pytest.mark.parametrize("is_packed", [True, False])
def test_bfloat16_halves_the_weights_of_products(is_packed):
    job = describe_job(is_tied=True, checkpoint=FULL_STATE)
    cluster = describe_cluster(2)
    plan, problem, *_ = find_plan(job, cluster, "data")
    strategy = replace(plan.strategy, pack_gradients=is_packed)
    full, halved = (
        count_exchanged_bytes(replace(job, precision=precision), cluster, strategy)
        for precision in ("fp32", "bf16")
    )
    matrices = [parameter for parameter in problem.graph.parameters[1:] if parameter.columns]
    assert full - halved == pytest.approx(2 * sum(p.region.element_count for p in matrices))
    assert is_packed or full == pytest.approx(12 * problem.graph.parameter_count)


def test_bfloat16_halves_the_gathered_operands_of_a_tensor_split():
    job = describe_job(checkpoint=FULL_STATE)
    cluster = describe_cluster(2)
    strategy = plan_job(job, cluster, "tensor").strategy
    full, halved = (
        count_exchanged_bytes(replace(job, precision=precision), cluster, strategy)
        for precision in ("fp32", "bf16")
    )
    # Partial sums are half of the traffic and stay float32, as does the embedding's gradient.
    assert 0.75 < halved / full < 0.85


def test_the_search_relays_and_packs_on_a_slow_network():
    cluster = describe_cluster(12, host=HOSTS, **SLOW_NETWORK)
    strategy = plan_job(describe_job(batch_size=480), cluster).strategy
    assert (strategy.gradient_exchange, strategy.pack_gradients) == ("host", True)


def test_the_first_experts_send_whole_gradients_and_later_ones_send_factors():
    config = json.loads((Path(__file__).parents[2] / "benchmarks/models/olmoe_2b.json").read_text())
    job = describe_job(1024, model=Model(config | {"num_hidden_layers": 3, "vocab_size": 4096}))
    problem = Problem(job, describe_cluster(2))
    operators = enumerate(problem.graph.operators)
    indices = [index for index, operator in operators if isinstance(operator, Experts)]
    first, second, third = (problem.compute_gradient_scales([i, i + 1])[0] for i in indices)
    assert second == pytest.approx(third)
    assert first / second == pytest.approx(
        rates.PACKED_GRADIENT_BYTES / rates.EXPERT_GRADIENT_BYTES
    )
