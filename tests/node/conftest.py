"""A chunk store, and a request to back up a step that it holds."""

from contextlib import closing

import pytest

from soapstone.models.build import build_graph
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import WriteBackup
from tests.support import stores
from tests.support.backups import KEY
from tests.support.jobs import build_tiny_job


@pytest.fixture
def store(tmp_path):
    with closing(stores.ServedStore(tmp_path / "node")) as store:
        store.apply_fence(1)
        yield store


@pytest.fixture(params=[1, 3], ids=["snapshot", "redo-log"])
def backup_request(request, store, tmp_path):
    job = build_tiny_job(tmp_path, "gpt2")
    sizes = {chunk.number: chunk.region.element_count for chunk in build_graph(job).chunks}
    training = stores.LoggedTraining(stores.generate_states(sizes))
    for _ in range(KEY.step // request.param):
        training.write_chains([store], request.param)
    digest = stores.compute_digest(training.history[KEY.step], KEY.step)
    return WriteBackup(
        job_id=stores.JOB_ID,
        generation=1,
        copy_id=1,
        source=stores.build_location([store], KEY, sizes),
        job=compress_value(job),
        digest=digest,
        url=str(tmp_path / "backups/step-3"),
    )
