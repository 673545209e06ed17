"""Workers divide the search for the samples of a large corpus."""

import pytest

from soapstone.data import reader
from soapstone.planner.planning import plan_job
from soapstone.runtime import all_reduce, span_exchange
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job


@pytest.mark.parametrize("node_count", [1, 5])
def test_each_sample_is_searched_once_in_the_cluster(tmp_path, monkeypatch, node_count):
    job = build_tiny_job(
        tmp_path,
        packing="document",
        validate_every=2,
        validation_token_count=400,
        last_step=2,
        global_batch_size=11,
    )
    expected = run_reference(job)
    plan = plan_job(job, build_cluster(node_count), "data")
    monkeypatch.setattr(reader, "MAX_CACHE_BYTES", 0)
    monkeypatch.setattr(all_reduce, "FAN_OUT", 2)
    monkeypatch.setattr(span_exchange, "_MAX_MESSAGE_SAMPLES", 7)
    searched_indices = []
    find_span = reader.SampleReader.find_span

    def record_search(sample_reader, index):
        searched_indices.append(index)
        return find_span(sample_reader, index)

    monkeypatch.setattr(reader.SampleReader, "find_span", record_search)
    with use_one_cpu():
        assert run_engines(job, plan) == expected
    assert len(searched_indices) == 22 + job.validation.sample_count
