"""The dashboard's HTTP server. It has no authentication, so it serves loopback only."""

import socket
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from meshfl.dashboard.monitor import FleetMonitor
from meshfl.errors import InputError
from meshfl.node.http.host_header import check_host_header

STATIC_DIRECTORY = Path(__file__).parent / "static"
MONITOR = web.AppKey("monitor", FleetMonitor)
RESPONSE_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}

routes = web.RouteTableDef()
routes.static("/static", STATIC_DIRECTORY)


@web.middleware
async def restrict_access(request: web.Request, handler: Handler) -> web.StreamResponse:
    check_host_header(request)
    response = await handler(request)
    response.headers.update(RESPONSE_HEADERS)
    return response


def build_json_response(value: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(value))


@routes.get("/")
async def get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(STATIC_DIRECTORY / "index.html")


@routes.get("/api/snapshot")
async def get_snapshot(request: web.Request) -> web.Response:
    return build_json_response(await request.app[MONITOR].get_snapshot())


@routes.get("/api/positions")
async def get_positions(request: web.Request) -> web.Response:
    return web.Response(body=request.app[MONITOR].devices.encode_positions())


@routes.get("/api/columns")
async def get_columns(request: web.Request) -> web.Response:
    return web.Response(body=request.app[MONITOR].devices.encode_columns())


@routes.get("/api/device")
async def find_device(request: web.Request) -> web.Response:
    devices = request.app[MONITOR].devices
    row = devices.find_row(request.query.get("id", ""))
    return build_json_response(None if row is None else devices.get_view(row))


@routes.get("/api/lookup")
async def poll_device(request: web.Request) -> web.Response:
    return build_json_response(await request.app[MONITOR].poll_device(request.query.get("id", "")))


@routes.get("/api/forecast")
async def get_forecast(request: web.Request) -> web.Response:
    node_name, device_id = (request.query.get(name, "") for name in ("node", "id"))
    return build_json_response(await request.app[MONITOR].fetch_forecast(node_name, device_id))


@routes.get("/api/rows/{row:[0-9]{1,9}}")
async def get_row(request: web.Request) -> web.Response:
    devices = request.app[MONITOR].devices
    row = int(request.match_info["row"])
    return build_json_response(devices.get_view(row) if row < len(devices.rows) else None)


def serve_dashboard(monitor: FleetMonitor, port: int) -> None:
    """Print the URL, then serve until SIGINT or SIGTERM."""
    application = web.Application(middlewares=[restrict_access])
    application[MONITOR] = monitor
    application.add_routes(routes)
    try:
        listener = socket.create_server(("127.0.0.1", port))
    except OSError as error:
        raise InputError(f"cannot listen on port {port} ({error}); pass another --port") from error
    print(f"Dashboard: http://127.0.0.1:{listener.getsockname()[1]}/", flush=True)
    web.run_app(application, sock=listener, print=None, access_log=None, shutdown_timeout=1)
