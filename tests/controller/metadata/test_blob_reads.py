"""No response to a takeover grows with the total size of the jobs."""

import random
from contextlib import closing

from msgspec.structs import replace

from soapstone.controller.metadata.blobs import get_blob_prefix, read_blobs, split_blob
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import MAX_VALUE_BYTES, Transaction
from soapstone.protocol.identity import hash_bytes
from tests.support.metadata_writes import build_creation


class LimitedStore(SqliteStore):
    def read_stored(self, ranges):
        entries, revision = super().read_stored(ranges)
        assert sum(len(value) for _, value in entries) < 17 << 20
        return entries, revision


def test_large_specifications_are_read_in_bounded_responses(tmp_path):
    records = []
    specifications = []
    with closing(LimitedStore(tmp_path / "db")) as store:
        for index in range(40):
            data = random.Random(index).randbytes((1 + index % 2) * MAX_VALUE_BYTES + index % 3 - 1)
            job_id = f"job-{index}"
            blob_id = hash_bytes(data)
            for puts in split_blob(get_blob_prefix(job_id, blob_id), data):
                store.apply(Transaction(puts=puts))
            records.append(
                replace(build_creation().record, job_id=job_id, specification_id=blob_id)
            )
            specifications.append(data)
        results = zip(records, read_blobs(store, records), strict=True)
        assert [blobs[record.specification_id] for record, blobs in results] == specifications
