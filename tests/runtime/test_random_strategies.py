"""Every strategy that the planner can express gives the reference's bits."""

from collections import Counter
from itertools import chain, product

import pytest

from soapstone.graph.encoding import BFLOAT16
from soapstone.models.build import build_graph
from soapstone.program.checker import check_schedule, check_strategy
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.program.instructions import Gather, Pool, Send
from soapstone.program.lowering import lower_strategy
from tests.support.engines import run_engines, run_reference, use_one_cpu
from tests.support.random_cases import draw_case
from tests.support.sharding import use_threads

CASE_COUNT = 240
GROUP_COUNT = 24


@pytest.mark.parametrize("group", range(GROUP_COUNT))
def test_random_strategies_equal_the_reference(tmp_path, group):
    for seed in range(group, CASE_COUNT, GROUP_COUNT):
        job, plan = draw_case(tmp_path, seed)
        graph = build_graph(job)
        check_strategy(job, graph, plan.strategy, len(plan.nodes))
        check_schedule(plan.strategy, plan.schedule)
        # With threads, launches are asynchronous.
        with use_threads(4) if group % 4 == 0 else use_one_cpu():
            results = run_engines(job, plan)
        assert results == run_reference(job), f"seed {seed}"


def list_traffic_features(job, plan):
    """Yield the topology with each kind of value that passes through a relay or is rounded."""
    graph = build_graph(job)
    owners = plan.list_owners()
    strategy = plan.strategy
    lowering = lower_strategy(job, graph, strategy)
    routes = ExchangeRoutes(lowering)
    name = strategy.gradient_exchange
    name += " and host" if strategy.racks and strategy.hosts else ""
    yield name
    for stage, templates in zip(strategy.stages, lowering.templates, strict=True):
        for node, template in zip(stage.replicas[0], templates, strict=True):
            for item in chain(*template.phases.values()):
                if isinstance(item, Send) and item.view.buffer.encoding is BFLOAT16:
                    yield "rounded activation", item.view.buffer.pool != Pool.SCRATCH
                if (
                    isinstance(item, Gather)
                    and item.use.shard.parameter in graph.narrowed_encodings
                ):
                    yield "rounded gather"
            for shard in template.resident_weights | template.resident_accumulators:
                chunk = graph.chunks_by_parameter[shard.parameter][0].number
                arguments = shard, chunk, owners[chunk], node
                if routes.has_whole_shard(shard, node, False):
                    is_relayed = routes.get_weight_hop(*arguments).target != owners[chunk]
                    yield name, "weights", is_relayed
                    yield (
                        "rounded relay",
                        is_relayed and shard.parameter in graph.narrowed_encodings,
                    )
                if shard in template.resident_accumulators:
                    yield name, "gradients", routes.get_gradient_hop(*arguments).child_count > 0


def list_features(job, plan):
    stages = plan.strategy.stages
    operators = iter(build_graph(job).operators)
    yield from (job.data.packing, job.precision, job.model.config["model_type"])
    yield from list_traffic_features(job, plan)
    yield "pack_gradients", plan.strategy.pack_gradients
    memberships = Counter(node for stage in stages for nodes in stage.replicas for node in nodes)
    yield "several stages", len(stages) > 1
    yield "several stages on a node", max(memberships.values()) > 1
    yield "uneven replica counts", len({len(stage.replicas) for stage in stages}) > 1
    yield "uneven widths", len({stage.width for stage in stages}) > 1
    sample_count = plan.strategy.micro_batch_tokens // job.data.max_sample_tokens
    for stage in stages:
        yield "several replicas", len(stage.replicas) > 1
        for option in ("resident_weights", "resident_accumulators", "defer_weight_gradients"):
            yield option, getattr(stage, option)
        for split, operator in zip(stage.splits, operators, strict=False):
            kind = type(operator).__name__
            is_spread = len(set(split.ranks)) > 1
            yield "recompute", split.recompute
            yield "unequal shards", len(set(Counter(split.ranks).values())) > 1
            yield kind, "inside a sample", is_spread and split.token_degree > sample_count
            for index, degree in enumerate(split.feature_degrees):
                yield kind, index, is_spread and degree > 1
            if kind == "Attention" and split.feature_degrees:
                group_count = operator.inputs[1].features.max_degree
                yield "inside a head group", is_spread and split.feature_degrees[0] > group_count


def test_the_cases_exercise_every_dimension_and_option(tmp_path):
    counts = Counter()
    operators = {}
    for seed in range(CASE_COUNT):
        job, plan = draw_case(tmp_path, seed)
        counts.update(set(list_features(job, plan)))
        operators |= {type(op).__name__: op for op in build_graph(job).operators}
    switches = [
        *("several stages", "several stages on a node", "uneven replica counts", "uneven widths"),
        *("several replicas", "resident_weights", "resident_accumulators", "recompute"),
        *("defer_weight_gradients", "inside a head group", "pack_gradients"),
        *("rounded activation", "rounded relay", "unequal shards"),
    ]
    expected = ["concatenate", "document", "fp32", "bf16", "gpt2", "llama", "mistral", "qwen2"]
    expected += ["direct", "rounded gather", ("ring", "gradients", True)]
    expected += product(["host", "rack", "rack and host"], ["weights", "gradients"], [True])
    expected += [(switch, value) for switch in switches for value in (False, True)]
    for kind, operator in operators.items():
        expected.append((kind, "inside a sample", True))
        expected += [(kind, index, True) for index in range(len(operator.dimensions))]
    assert [feature for feature in expected if counts[feature] < 3] == []
