"""int8 jobs: their gradients, causality, plans and memory."""

import json
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.graph.batch import MicroBatch, PassContext
from soapstone.graph.graph import Graph
from soapstone.kernels.int8.packed_weights import count_weight_bytes
from soapstone.models.builder import BuildOptions
from soapstone.models.registry import parse_architecture
from soapstone.optimizer.scale import StepScale
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.runtime import engine
from soapstone.spec.precision import Precision
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import FAMILY_CONFIGS, SPARSE_FAMILIES, build_tiny_job

DENSE_FAMILIES = [family for family in FAMILY_CONFIGS if family not in SPARSE_FAMILIES]
STRATEGIES = ("data", "fsdp", "pipeline", "tensor", "3d")
MODELS_PATH = Path(__file__).parents[2] / "benchmarks/models"


def build_job(directory, family="llama", **options):
    options = {"last_step": 2, "global_batch_size": 4, "precision": "int8"} | options
    return build_tiny_job(directory, family, token_count=1000, **options)


def compute_gradient(job):
    trainer = ReferenceTrainer(job, 1)
    trainer.compute_gradients(1, StepScale())
    return np.concatenate(trainer.gradients)


@pytest.mark.parametrize("family", DENSE_FAMILIES)
def test_the_gradient_follows_float32(tmp_path, family):
    job = build_job(tmp_path, family)
    expected = compute_gradient(replace(job, precision="fp32"))
    bfloat16_error = np.linalg.norm(compute_gradient(replace(job, precision="bf16")) - expected)
    assert bfloat16_error < np.linalg.norm(compute_gradient(job) - expected) < 5 * bfloat16_error


@pytest.mark.parametrize("index", range(len(DENSE_FAMILIES)), ids=DENSE_FAMILIES)
def test_plans_of_each_family_equal_the_reference(tmp_path, index):
    packing = ("concatenate", "document")[index % 2]
    job = build_job(tmp_path, DENSE_FAMILIES[index], packing=packing, validation_token_count=70)
    expected = run_reference(job)
    for strategy in (STRATEGIES[index % len(STRATEGIES)], "random"):
        with use_one_cpu():
            assert run_engines(job, plan_job(job, build_cluster(4), strategy, index)) == expected


def test_twins_pack_their_mirrored_weights(tmp_path):
    job = build_job(tmp_path, last_step=3)
    plan = plan_job(job, build_cluster(3), "data")
    assert run_engines(job, plan, twins={0: 1, 1: 0}) == run_reference(job)


def test_bfloat16_weights_need_no_packing(tmp_path, monkeypatch):
    monkeypatch.setattr(engine, "HAS_BFLOAT16_PAIRS", False)
    job = build_job(tmp_path, precision="bf16")
    plan = plan_job(job, build_cluster(3), "data")
    assert run_engines(job, plan, twins={0: 1, 1: 0}) == run_reference(job)


def test_wide_rows_are_the_first_tokens_of_documents_and_their_repeats():
    samples = [(0, 0, np.array([5, 5, 7, 5, 9, 9, 9, 1])), (0, 1, np.array([9, 3, 9, 1]))]
    batch = MicroBatch(samples, 4, [np.array([5]), np.array([], np.int64)])
    assert batch.list_wide_rows(range(10)).tolist() == [0, 1, 5, 6, 7]
    assert batch.list_wide_rows(range(4, 10)).tolist() == [1, 2, 3]


@pytest.mark.parametrize("changed_row", [1, 2, 3, 40, 70])
def test_no_output_bit_depends_on_a_later_token(tmp_path, changed_row):
    job = build_job(tmp_path, sequence_length=100, token_block=64)
    walker = ReferenceTrainer(job, 1)._walker
    walker.pack_weights()

    def compute_outputs(tokens):
        outputs = []
        inspector = SimpleNamespace(check_pass=lambda *call: outputs.extend(map(np.copy, call[-1])))
        batch = MicroBatch([(0, 0, tokens)], job.token_block)
        walker.run_micro_batch(PassContext(batch, job.seed, False, 1.0), inspector)
        return np.hstack(outputs).view(np.uint32)

    tokens = np.append([4, 4, 4], np.random.default_rng(0).integers(5, 20, 98))
    expected = compute_outputs(tokens)
    tokens[changed_row + 1 :] = 4 if changed_row == 2 else 21  # It is the target of `changed_row`.
    is_equal = (compute_outputs(tokens) == expected).all(axis=1)
    assert is_equal[:changed_row].all()
    assert not is_equal[changed_row + 1]


def test_a_resident_layer_parameter_takes_less_than_7_bytes():
    architecture = parse_architecture(json.loads((MODELS_PATH / "llama_1b.json").read_text()))
    options = BuildOptions(feature_block=512, precision=Precision.INT8)
    graph = Graph(architecture.list_operators(options), Precision.INT8)
    byte_count = 0
    element_count = 0
    for operator in graph.operators[1:-1]:
        forward = operator.list_passes(operator.get_whole_shard(1))[0]
        for (parameter, region), packing in zip(forward.weights, forward.packings, strict=False):
            assert graph.get_sent_bytes(parameter) == 2
            byte_count += count_weight_bytes(packing)
            byte_count += parameter.gradient_format.element_bytes * region.element_count
            element_count += region.element_count
    assert element_count > 0.85 * graph.parameter_count
    assert byte_count < 6.6 * element_count
