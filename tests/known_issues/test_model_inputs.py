"""Open bugs in the resolution of a model's config and tokenizer."""

import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from tests.support.commands import write_job_file


@pytest.mark.xfail(strict=True, raises=InputError, reason="the layer types count as a flat table")
@pytest.mark.parametrize(
    ("scaling", "sliding_table"),
    [(False, {"rope_type": "default"}), ({"rope_type": "linear", "factor": 2.0}, False)],
)
def test_the_named_override_works_without_a_full_attention_table(tmp_path, scaling, sliding_table):
    config = {"rope_scaling": scaling, "rope_parameters": {"sliding_attention": sliding_table}}
    path = write_job_file(tmp_path, "gemma3_text", config=config)
    with pytest.raises(InputError, match="must be tables") as error:
        resolve_job(path)
    job = resolve_job(path, [str(error.value).rpartition(", set ")[2].replace(" ", "")])
    assert job.model.config["rope_parameters"]["sliding_attention"]["rope_type"] == "default"
