"""The route of the event log, which every user may read, like the jobs."""

import msgspec
from aiohttp import web

from soapstone.controller.active import ActiveController
from soapstone.controller.http.listing_routes import find_listed_job
from soapstone.protocol.events import Event, EventQuery
from soapstone.spec.errors import InputError


async def list_events(active: ActiveController, request: web.Request) -> list[Event]:
    try:
        query = msgspec.convert(dict(request.query), EventQuery, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid query: {error}") from error
    if query.job_id is None:
        await active.verify_term()
    else:
        await find_listed_job(active, query.job_id)
    if query.node is not None and query.node not in active.coordinator.membership.known:
        raise InputError(f"there is no node named {query.node!r}")
    return await active.event_writer.read_events(query)


EVENT_ROUTES = (("GET", "/events", list_events),)
