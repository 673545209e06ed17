"""The route of the event log."""

from aiohttp import web

from soapstone.controller.http.listing_routes import read_query
from soapstone.controller.term.active import ActiveController
from soapstone.protocol.events import Event, EventQuery


async def list_events(active: ActiveController, request: web.Request) -> list[Event]:
    """Return each `Event` that an `EventQuery` selects, oldest first.

    They are durable, except while no write can succeed: an operator then needs the others too.
    """
    query = read_query(request, EventQuery)
    log = active.event_log
    membership = active.coordinator.membership
    await active.wait_until(lambda: log.is_loaded)
    log.take_pending_events()
    events = log.index.select_events(query)
    number = events[-1].number if events else 0
    await active.wait_until(lambda: log.stored_number >= number or bool(membership.log_problem))
    return events


EVENT_ROUTES = (("GET", "/events", list_events),)
