"""The health of the metadata."""

import math
import time

from aiohttp import web

from soapstone.controller.active import ActiveController
from soapstone.controller.metadata.checksummed_store import ChecksummedStore
from soapstone.controller.options import ETCD_CHECK_SECONDS
from soapstone.protocol import api


async def get_metadata_health(active: ActiveController, request: web.Request) -> api.MetadataHealth:
    store = active.metadata.store
    assert isinstance(store, ChecksummedStore)
    store.comparison_request.set()
    age_seconds = max(0.0, time.monotonic() - store.compared_at)  # Read before its evidence.
    return api.MetadataHealth(
        comparison_age_seconds=age_seconds if math.isfinite(age_seconds) else None,
        corrupt_members=dict(store.corrupt_members),
        has_alarm=time.monotonic() - store.alarm_seen_at < 1.5 * ETCD_CHECK_SECONDS,
        repaired_keys=tuple(sorted(store.repaired_keys)),
        lost_keys=tuple(sorted(store.lost_keys)),
        unknown_job_ids=tuple(sorted(active.coordinator.unknown_job_ids)),
    )


METADATA_ROUTES = (("GET", "/metadata", get_metadata_health),)
