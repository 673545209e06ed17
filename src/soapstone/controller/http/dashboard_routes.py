"""The page's files, which are public and hold no data, and the routes that need a token."""

import asyncio
import functools
from importlib.resources import files
from weakref import WeakKeyDictionary

import msgspec
from aiohttp import web

from soapstone.controller.dashboard.curves import CurveBuilder, Curves
from soapstone.controller.dashboard.metrics import format_metrics
from soapstone.controller.dashboard.picture import draw_job_plan
from soapstone.controller.http import routes
from soapstone.controller.http.listing_routes import list_unfinished_jobs
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.reports import node_reports
from soapstone.controller.term.active import ActiveController
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.plan import Prediction

CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}
METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src blob: data:; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}

_curve_builders: WeakKeyDictionary[JobMachine, CurveBuilder] = WeakKeyDictionary()


class PlanPicture(msgspec.Struct, frozen=True):
    """A job's current plan as an SVG document, and its simulated figures."""

    svg: str
    predicted: Prediction


def add_page_routes(router: web.UrlDispatcher) -> None:
    """Serve the page at `/`, and its other files under `/static`."""
    for file in files("soapstone.controller.dashboard").joinpath("static").iterdir():
        path = "/" if file.name == "index.html" else f"/static/{file.name}"
        content_type = CONTENT_TYPES[file.name.rpartition(".")[2]]
        router.add_get(path, functools.partial(_serve_file, file.read_text("utf-8"), content_type))


async def _serve_file(text: str, content_type: str, request: web.Request) -> web.Response:
    return web.Response(text=text, content_type=content_type, headers=PAGE_HEADERS)


async def get_curves(active: ActiveController, request: web.Request) -> Curves:
    """Return the web page's `Curves`. Repeat the request until they are complete."""
    machine = await routes.find_served_job(active, request)
    builder = _curve_builders.setdefault(machine, CurveBuilder())
    record = machine.writer.confirmed or machine.record

    def read_history(after_step: int, limit: int) -> list[HistoryRow]:
        rows = active.read_history(record.job_id, after_step, limit)
        return [row for row in rows if row.metrics.step <= record.step]  # Others may be replaced.

    curves = await asyncio.to_thread(builder.update_curves, read_history)
    await routes.check_not_deleted(active, record.job_id)
    return curves


async def get_picture(active: ActiveController, request: web.Request) -> PlanPicture | None:
    """Return the `PlanPicture`, or null."""
    job = (await routes.find_served_job(active, request)).job
    if (plan := await routes.get_plan(active, request)) is None:
        return None
    return PlanPicture(await asyncio.to_thread(draw_job_plan, job, plan), plan.predicted)


async def get_metrics(active: ActiveController, request: web.Request) -> web.Response:
    listing = active.listing
    jobs = list(map(listing.build_status, await list_unfinished_jobs(active)))
    nodes = node_reports.list_nodes(active.coordinator)
    body = await asyncio.to_thread(format_metrics, listing.build_summary(), jobs, nodes)
    return web.Response(body=body, headers={"Content-Type": METRICS_CONTENT_TYPE})


ROUTES: tuple[tuple[str, str, routes.Handler], ...] = (
    ("GET", "/jobs/{job_id}/curves", get_curves),
    ("GET", "/jobs/{job_id}/picture", get_picture),
)
