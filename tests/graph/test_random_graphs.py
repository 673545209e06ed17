"""Random graphs, in which tensors and parameters have any number of uses, get the true gradient."""

import random
from collections import Counter

import pytest

from soapstone.graph.batch import get_block_limit
from soapstone.graph.dimension import build_dimension, build_head_dimension
from soapstone.graph.graph import Graph
from soapstone.graph.operators.activation import Activation, GatedActivation
from soapstone.graph.operators.add import Add
from soapstone.graph.operators.attention import Attention
from soapstone.graph.operators.bias import Bias
from soapstone.graph.operators.cross_entropy import LinearCrossEntropy
from soapstone.graph.operators.dropout import Dropout
from soapstone.graph.operators.embedding import Embedding
from soapstone.graph.operators.linear import Linear
from soapstone.graph.operators.norm import LayerNorm, RmsNorm
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.models.families.llama import Llama
from soapstone.planner.planning import plan_job
from soapstone.spec.precision import Precision
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.finite_differences import check_gradients
from tests.support.jobs import build_tiny_job

GRAPH_COUNT = 30
OPERATOR_COUNT = 10
HEAD_SIZE = 6
HIDDEN = build_head_dimension("hidden", 4, 1, HEAD_SIZE)
VOCABULARY = build_dimension("vocabulary", 101, 16)


def build_random_graph(seed):
    """Return a graph whose operators draw their inputs and parameters with replacement."""
    generator = random.Random(seed)
    table = Parameter("table", VOCABULARY, HIDDEN, 0.0, 0.4)
    matrices = [Parameter(f"matrix{index}", HIDDEN, HIDDEN, 0.0, 0.2) for index in range(2)]
    vectors = [Parameter(f"vector{index}", HIDDEN, None, 0.5, 0.2) for index in range(2)]
    operators = [Embedding("embedding", table, lookup="inputs", token_block=8)]

    def draw_tensor():
        return generator.choice(operators[-3:]).output

    def draw_function():
        return generator.choice(["silu", "gelu", "gelu_tanh"])

    builders = [
        lambda name: Add(name, draw_tensor(), draw_tensor()),
        lambda name: Activation(name, draw_tensor(), draw_function()),
        lambda name: GatedActivation(name, draw_tensor(), draw_tensor(), draw_function()),
        lambda name: Bias(name, draw_tensor(), generator.choice(vectors)),
        lambda name: Dropout(name, draw_tensor(), 0.2),
        lambda name: Linear(name, draw_tensor(), generator.choice(matrices), Precision.FLOAT32),
        lambda name: RmsNorm(name, draw_tensor(), generator.choice(vectors), 0.01),
        lambda name: LayerNorm(name, draw_tensor(), *generator.sample(vectors, 2), 0.01),
        lambda name: Attention(
            name,
            *(draw_tensor() for _ in range(3)),
            head_size=HEAD_SIZE,
            sliding_window=None,
            dropout=0.0,
            scale=0.4,
            mean_sample_tokens=16,
            precision=Precision.FLOAT32,
        ),
    ]
    for index in range(OPERATOR_COUNT):
        operators.append(generator.choice(builders)(f"operator{index}"))
    consumed = {tensor for operator in operators for tensor in operator.inputs}
    for operator in operators[:-1]:
        if operator.output not in consumed:
            operators.append(Add(f"{operator.name}.sum", operators[-1].output, operator.output))
    operators.append(RmsNorm("norm", operators[-1].output, vectors[0], 0.01))
    head = LinearCrossEntropy(
        "head", operators[-1].output, table, token_block=8, precision=Precision.FLOAT32
    )
    return Graph([*operators, head])


@pytest.fixture(params=range(GRAPH_COUNT))
def job(request, tmp_path, monkeypatch):
    monkeypatch.setattr(
        Llama, "list_operators", lambda *_: build_random_graph(request.param).operators
    )
    return build_tiny_job(
        tmp_path, seed=request.param, sequence_length=16, global_batch_size=4, last_step=2
    )


def test_each_gradient_equals_a_finite_difference_of_the_loss(job):
    check_gradients(job)


def test_a_random_plan_gives_the_reference_digests(job):
    with use_one_cpu():
        results = run_engines(job, plan_job(job, build_cluster(3), "random", job.seed))
    assert results == run_reference(job)


def test_the_graphs_repeat_inputs_and_parameters():
    graphs = [build_random_graph(seed) for seed in range(GRAPH_COUNT)]
    counts = Counter(
        type(operator)
        for graph in graphs
        for operator in graph.operators
        if len(set(operator.inputs)) < len(operator.inputs)
    )
    assert min(counts[kind] for kind in (Add, GatedActivation, Attention)) >= 5
    assert sum(graph.max_use_count > 2 for graph in graphs) >= 5


@pytest.mark.parametrize("use_count", [1, 2, 3, 4, 5, 56, 1000])
@pytest.mark.parametrize("block_count", [1, 7, 8, 8191, 8192])
def test_the_block_limit_keeps_the_sum_of_all_uses_in_int64(block_count, use_count):
    assert int(get_block_limit(block_count, use_count)) * block_count * use_count < 2**63


def test_an_operator_cannot_use_one_parameter_twice():
    vector = Parameter("vector", HIDDEN, None, 1.0, 0.0)
    with pytest.raises(ValueError, match="norm has one parameter twice"):
        Graph([LayerNorm("norm", Tensor("source", HIDDEN), vector, vector, 0.01)])
