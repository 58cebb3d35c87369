"""Fits the devices' corrections between rounds, so that a first forecast finds its fit cached."""

import asyncio
import logging
import time

from meshfl.learning.serving import get_fit_phase
from meshfl.node.driver import HostDriver
from meshfl.node.event_loop import yield_until_idle
from meshfl.node.forecasting import Forecasting
from meshfl.protocol.workload import format_traceback

# The host is between rounds if its slices took at most MAX_BUSY_SECONDS of WINDOW_SECONDS. Within a
# round it is often idle for a shorter time, and a fit would delay the next frame.
WINDOW_SECONDS = 1.0
MAX_BUSY_SECONDS = 0.1
# Checking this many cached fits takes about 2 ms.
DEVICES_PER_STEP = 128

logger = logging.getLogger(__name__)


async def run_background_fits(driver: HostDriver, forecasting: Forecasting) -> None:
    """After the first round, refresh the expired fits once per step."""
    host = driver.host
    while not any(cluster.head.round for cluster in host.newest_epoch.record.clusters):
        await asyncio.sleep(WINDOW_SECONDS)
    while True:
        # The first device waits for an idle window.
        window_start_time, start_busy_seconds = time.monotonic(), -float("inf")
        for position, device in enumerate(sorted(host.specs, key=get_fit_phase)):
            while driver.busy_seconds - start_busy_seconds > MAX_BUSY_SECONDS:
                start_busy_seconds = driver.busy_seconds
                await asyncio.sleep(WINDOW_SECONDS)
            if time.monotonic() - window_start_time >= WINDOW_SECONDS:
                window_start_time, start_busy_seconds = time.monotonic(), driver.busy_seconds
            workload, has_fitted = forecasting.workload, True
            if workload.fits_depend_on_model or not host.settings.round_interval_seconds:
                break
            try:
                has_fitted = device in host.specs and workload.refresh_fit(device, None)
            except Exception as error:
                # As in a request, one device's failure must not stop the node.
                logger.error("cannot fit device index %d\n%s", device, format_traceback(error))
            if has_fitted or position % DEVICES_PER_STEP == 0:
                await yield_until_idle()
        await asyncio.sleep(host.settings.step_seconds)
