"""`model.init_from` has the ancestors of its export."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.jobs.backup import Manifest, write_backup
from soapstone.models.build import build_graph
from soapstone.outputs.export import PinnedStep
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Ancestor
from tests.support.checkpoints import write_constant_model
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model

ANCESTORS = (Ancestor("job-1", 5, 1.25), Ancestor("job-2", 9, 2.5))


def read_zeros(chunk, part="weights"):
    return np.zeros(chunk.region.element_count, np.float32)


def test_an_export_names_its_steps_until_it_is_replaced(tmp_path):
    job = build_tiny_job(tmp_path)
    directory = tmp_path / "model"
    client = Mock(**{"get_job.return_value": job})
    client.pin_step.return_value = Mock(ancestors=ANCESTORS, warning=None)
    pinned = PinnedStep(client, "job-2")
    pinned._read_part = read_zeros
    pinned.write_model(directory)
    first = read_model(init_from=str(directory))
    second = read_model(init_from=str(write_constant_model(job, directory, 0)))
    assert (first.ancestors, second.ancestors) == (ANCESTORS, ())
    assert len({compute_job_fingerprint(replace(job, model=m)) for m in (first, second)}) == 1


def test_a_backup_names_its_steps(tmp_path):
    job = build_tiny_job(tmp_path)
    directory = tmp_path / "backup"
    manifest = Manifest(9, "0", job, ancestors=ANCESTORS)
    write_backup(manifest, build_graph(job), read_zeros, directory)
    assert read_model(init_from=str(directory)).ancestors == ANCESTORS


@pytest.mark.parametrize("content", [b"", b"[]", b'{"ancestors": 1}', b"\xff"])
def test_only_an_invalid_ancestor_file_is_refused(tmp_path, content):
    directory = write_constant_model(build_tiny_job(tmp_path), tmp_path / "model")
    (directory / "state.json").write_bytes(content)
    assert read_model(init_from=str(directory)).ancestors == ()
    (directory / "soapstone_ancestors.json").write_bytes(content)
    with pytest.raises(InputError, match=r"soapstone_ancestors\.json is invalid"):
        read_model(init_from=str(directory))
