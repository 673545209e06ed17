"""Serves the API's routes: authentication, limits, and the translation of errors."""

import asyncio
import hmac
import logging

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler as RequestHandler

from soapstone.control.controller import Controller
from soapstone.control.dashboard import routes as dashboard
from soapstone.control.metadata import DeposedError
from soapstone.control.routes import ROUTES, ChunksUnavailableError, Handler
from soapstone.control.store import MetadataUnavailableError
from soapstone.protocol import api
from soapstone.protocol.commands import UnknownJobError
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.errors import InputError

logger = logging.getLogger(__name__)

# Shorter than the client's timeout, so that the client learns why it has to repeat a request.
RESPONSE_TIMEOUT_SECONDS = 2.5


def build_application(controller: Controller, channel_port: int) -> web.Application:
    """Return the API of `controller`, which nodes join at `channel_port`."""

    async def describe_controller(request: web.Request) -> web.Response:
        is_active = controller.active is not None
        return _respond(api.ControllerStatus(controller.name, is_active, channel_port, VERSIONS))

    application = web.Application(
        client_max_size=api.MAX_REQUEST_BYTES, middlewares=[_translate_errors]
    )
    application.router.add_get(api.API_PREFIX + "/controller", describe_controller)
    for method, path, handler in ROUTES + dashboard.ROUTES:
        application.router.add_route(method, api.API_PREFIX + path, _bind(controller, handler))
    application.router.add_get("/metrics", _bind(controller, dashboard.get_metrics))
    dashboard.add_page_routes(application.router)
    return application


def _bind(controller: Controller, handler: Handler) -> RequestHandler:
    expected = f"Bearer {controller.options.token}".encode()

    async def handle_request(request: web.Request) -> web.Response:
        header = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(header, expected):
            return _respond_with_error(401, "the token is missing or wrong")
        if (request.content_length or 0) > api.MAX_REQUEST_BYTES:
            raise web.HTTPRequestEntityTooLarge(api.MAX_REQUEST_BYTES, request.content_length or 0)
        await request.read()
        if controller.active is None:
            raise DeposedError("this controller is standing by")
        async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
            return _respond(await handler(controller.active, request))

    return handle_request


@web.middleware
async def _translate_errors(request: web.Request, handler: RequestHandler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPException as error:
        return _respond_with_error(error.status, error.text or error.reason)
    except InputError as error:
        return _respond_with_error(404 if isinstance(error, UnknownJobError) else 400, str(error))
    except (DeposedError, MetadataUnavailableError, ChunksUnavailableError) as error:
        return _respond_with_error(503, str(error))
    except TimeoutError:
        return _respond_with_error(503, "waiting for the metadata store or for the nodes to report")
    except Exception as error:
        logger.exception("%s %s failed", request.method, request.path)
        return _respond_with_error(500, f"the controller failed: {error!r}")


def _respond(body: object, status: int = 200) -> web.Response:
    if isinstance(body, web.Response):
        return body
    return web.Response(
        body=msgspec.json.encode(body), status=status, content_type="application/json"
    )


def _respond_with_error(status: int, message: str) -> web.Response:
    return _respond(api.ErrorResponse(message), status)
