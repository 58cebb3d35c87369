"""The HTTP handlers that serve forecasts."""

from datetime import UTC, datetime

from aiohttp import web

from meshfl.client import schema
from meshfl.node.assembly import Node
from meshfl.node.http import views
from meshfl.node.http.requests import DEVICE_PATH, build_json, find_device, get_forecasting

# In the other states a device may have missed versions.
CURRENT_STATES = ("training", "insufficient_history")


class ForecastHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node

    def build_routes(self) -> list[web.RouteDef]:
        return [web.get(f"{DEVICE_PATH}/forecast", self._get_forecast)]

    async def _get_forecast(self, request: web.Request) -> web.Response:
        spec = find_device(self._node, request)
        status = self._node.get_status(spec)
        workload = get_forecasting(self._node).workload
        forecast = workload.compute_forecast(spec.index, status.served_model)
        if forecast is None:
            raise web.HTTPServiceUnavailable(
                text=f"device {spec.device_id!r} has too few readings for a forecast"
            )
        body = schema.Forecast(
            origin=datetime.fromtimestamp(forecast.origin, UTC),
            timestamps=[datetime.fromtimestamp(seconds, UTC) for seconds in forecast.timestamps],
            load_kw=forecast.load_kw,
            source=forecast.source,
            stale=status.state not in CURRENT_STATES,
            serving=views.build_serving(status.serving),
        )
        return build_json(body)
