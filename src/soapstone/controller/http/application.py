"""Serves the API's routes: authentication, limits, and the translation of errors."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler as RequestHandler

from soapstone.controller.commands.job_commands import UnknownJobError
from soapstone.controller.http import dashboard_routes as dashboard
from soapstone.controller.http.admission_routes import ADMISSION_ROUTES
from soapstone.controller.http.attachment_routes import ATTACHMENT_ROUTES
from soapstone.controller.http.authorization import authorize_request
from soapstone.controller.http.backup_access import BACKUP_ROUTES
from soapstone.controller.http.event_routes import EVENT_ROUTES
from soapstone.controller.http.listing_routes import LISTING_ROUTES
from soapstone.controller.http.metadata_routes import (
    METADATA_ROUTES,
    check_availability,
    list_waiting_nodes,
)
from soapstone.controller.http.queue_routes import QUEUE_ROUTES
from soapstone.controller.http.recomputation_routes import RECOMPUTATION_ROUTES
from soapstone.controller.http.redaction import redact_error, redact_response
from soapstone.controller.http.routes import ROUTES, Handler, StepUnavailableError, confirm_job
from soapstone.controller.metadata.layout import DeposedError
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.shared_calls import InProgressError
from soapstone.controller.term.active import ActiveController
from soapstone.controller.term.election import Controller
from soapstone.protocol import api
from soapstone.protocol.request_order import CountMismatchError
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.errors import InputError

logger = logging.getLogger(__name__)

# Shorter than the client's timeout, so that the client learns why it has to repeat a request.
RESPONSE_TIMEOUT_SECONDS = 2.5
# Shorter than a node's timeout. If all nodes polled a standby, their handshakes would saturate it.
TAKEOVER_WAIT_SECONDS = 6.0
STORE_CALLS_PER_REQUEST = 8
TIMEOUT_MESSAGE = "waiting for the metadata store, the planner or the nodes"
# Large bodies reach their handler at this rate, so that other requests run between them.
LARGE_REQUEST_BYTES_PER_SECOND = 50e6
# A request that is still in progress is repeated here for a second for each of these bytes, so that
# its client need not send them again. The client waits four times as long.
REPETITION_BYTES_PER_SECOND = 1e6
# With aiohttp's 64 KiB, a large body takes several iterations of a busy loop for each read.
READ_BUFFER_BYTES = 1 << 19
JOB_PATHS = ("/jobs", "/admission", "/jobs/{job_id}/specification", "/attachments/{block_id}")
API_ROUTES = (
    *ROUTES,
    *ADMISSION_ROUTES,
    *BACKUP_ROUTES,
    *LISTING_ROUTES,
    *EVENT_ROUTES,
    *QUEUE_ROUTES,
    *ATTACHMENT_ROUTES,
    *RECOMPUTATION_ROUTES,
    *dashboard.ROUTES,
)
_CONTROLLER_KEY = web.AppKey("controller", Controller)


def build_application(controller: Controller, channel_port: int) -> web.Application:
    """Return the API of `controller`, which nodes join at `channel_port`."""

    async def describe_controller(request: web.Request) -> web.Response:
        if api.WAIT_HEADER in request.headers:
            await controller.wait_for_takeover(TAKEOVER_WAIT_SECONDS)
        is_active = controller.active is not None
        corrupt_count = len(controller.store.corrupt_members)
        return _respond(
            api.ControllerStatus(
                controller.name,
                is_active,
                channel_port,
                VERSIONS,
                corrupt_count,
                controller.reaches_metadata,
                is_waiting=controller.problem is not None,
            )
        )

    async def end_waits(_: web.Application) -> None:
        controller.wake_nodes()

    application = web.Application(
        client_max_size=api.MAX_REQUEST_BYTES,
        middlewares=[_end_unread_body, _translate_errors],
        # Decompression would expand even the body of a refusal.
        handler_args={"auto_decompress": False, "read_bufsize": READ_BUFFER_BYTES},
    )
    application[_CONTROLLER_KEY] = controller
    application.on_shutdown.append(end_waits)
    application.router.add_get(api.API_PREFIX + "/controller", describe_controller)
    for method, path, handler in API_ROUTES:
        bound = _bind(controller, path, handler)
        application.router.add_route(method, api.API_PREFIX + path, bound)
    for method, path, unserved_handler in METADATA_ROUTES:
        bound = partial(_handle_unserved, controller, unserved_handler)
        application.router.add_route(method, api.API_PREFIX + path, bound)
    application.router.add_get("/metrics", _bind(controller, "/metrics", dashboard.get_metrics))
    dashboard.add_page_routes(application.router)
    return application


async def _handle_unserved(
    controller: Controller,
    handler: Callable[[Controller, web.Request], Awaitable[object]],
    request: web.Request,
) -> web.Response:
    async with asyncio.timeout(_get_timeout(controller, request)):
        return _respond(await handler(controller, request))


def _get_timeout(controller: Controller, request: web.Request) -> float:
    has_wait = api.WAIT_HEADER in request.headers
    return RESPONSE_TIMEOUT_SECONDS + has_wait * _get_wait_seconds(controller)


def _get_wait_seconds(controller: Controller) -> float:
    return STORE_CALLS_PER_REQUEST * controller.store.delay_seconds


def _bind(controller: Controller, path: str, handler: Handler) -> RequestHandler:
    max_bytes = api.MAX_REQUEST_BYTES if path in JOB_PATHS else api.MAX_SMALL_REQUEST_BYTES
    large_request_lock = asyncio.Lock()

    async def handle_request(request: web.Request) -> web.Response:
        """Authorize `request`, read its body, and call `handler`.

        No body is read before its sender and its size are accepted. A body can take any time to
        arrive, so the term and the sender are checked after it.
        """
        await check_availability(controller, request, path)
        if path == "/nodes" and controller.active is None:
            return await _handle_unserved(controller, list_waiting_nodes, request)
        timeout_seconds = _get_timeout(controller, request)
        if request.body_exists:
            active = _get_active(controller)
            async with asyncio.timeout(timeout_seconds), _confirm_errors(active, request):
                await authorize_request(active, request)
        if (request.content_length or 0) > max_bytes:
            raise web.HTTPRequestEntityTooLarge(max_bytes, request.content_length or 0)
        request = request.clone(client_max_size=max_bytes + 1)
        try:
            body = await request.read()
        except OSError as error:
            raise InputError(f"the request's connection failed: {error}") from error
        if len(body) > api.MAX_SMALL_REQUEST_BYTES:
            async with large_request_lock:
                await asyncio.sleep(len(body) / LARGE_REQUEST_BYTES_PER_SECOND)
        deadline = time.monotonic() + len(body) / REPETITION_BYTES_PER_SECOND
        while True:
            try:
                return await call_handler(request, timeout_seconds)
            except (InProgressError, TimeoutError):
                if time.monotonic() + timeout_seconds > deadline or controller.problem:
                    raise

    async def call_handler(request: web.Request, timeout_seconds: float) -> web.Response:
        active = _get_active(controller)
        async with asyncio.timeout(timeout_seconds), _confirm_errors(active, request):
            await active.verify_term()  # No other controller has answered from a later state.
            await authorize_request(active, request)
            response = _respond(await handler(active, request))
        return await redact_response(active, request, path, response)

    return handle_request


@asynccontextmanager
async def _confirm_errors(active: ActiveController, request: web.Request) -> AsyncIterator[None]:
    """Delay a refusal until the changes that may have caused it are durable, in a current term."""
    try:
        yield
    except (InputError, CountMismatchError, web.HTTPException):
        await confirm_job(active, request.match_info.get("job_id", ""))
        await active.confirm_registry()
        raise


def _get_active(controller: Controller) -> ActiveController:
    if controller.active is None:
        raise DeposedError(controller.problem or controller.standby_reason)
    return controller.active


@web.middleware
async def _end_unread_body(request: web.Request, handler: RequestHandler) -> web.StreamResponse:
    """Close the connection after the response, if a body of unknown length is still arriving.

    aiohttp would discard that body on the event loop, at a cost for each of its chunks.
    """
    response = await handler(request)
    if request.content_length is None and not request.content.is_eof():
        response.force_close()
        with suppress(OSError):
            await response.prepare(request)
            await response.write_eof()
        request.protocol.force_close()
    return response


@web.middleware
async def _translate_errors(request: web.Request, handler: RequestHandler) -> web.StreamResponse:
    def respond_with_error(status: int, message: str) -> web.Response:
        controller = request.app[_CONTROLLER_KEY]
        message = redact_error(controller.active, request, message)
        wait_seconds = _get_wait_seconds(controller) if status == 503 else 0.0
        return _respond(api.ErrorResponse(message, wait_seconds), status)

    try:
        if (encoding := request.headers.get("Content-Encoding", "identity")) != "identity":
            text = f"Content-Encoding is {encoding!r}; send the body uncompressed"
            raise web.HTTPUnsupportedMediaType(text=text)
        return await handler(request)
    except web.HTTPException as error:
        return respond_with_error(error.status, error.text or error.reason)
    except InputError as error:
        return respond_with_error(404 if isinstance(error, UnknownJobError) else 400, str(error))
    except (DeposedError, MetadataUnavailableError, StepUnavailableError) as error:
        return respond_with_error(503, str(error))
    except CountMismatchError as error:
        return _respond(error.body, error.status)
    except InProgressError as error:
        return respond_with_error(202, str(error))
    except TimeoutError:
        problem = request.app[_CONTROLLER_KEY].problem
        return respond_with_error(503, problem or TIMEOUT_MESSAGE)
    except Exception as error:
        logger.exception("%s %s failed", request.method, request.path)
        return respond_with_error(500, f"the controller failed: {error!r}")


def _respond(body: object, status: int = 200) -> web.Response:
    if isinstance(body, web.Response):
        return body
    return web.Response(
        body=msgspec.json.encode(body), status=status, content_type="application/json"
    )
