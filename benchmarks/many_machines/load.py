"""One machine's share of a Zipf-distributed load of forecasts and posted readings."""

import json
import os
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from http.client import HTTPException
from itertools import accumulate
from math import log
from random import Random
from threading import Event, Thread

API_URL = "http://127.0.0.1:7700"
REQUEST_TIMEOUT_SECONDS = 5
# The fleet's mean. Of 1,000 machines, the busiest gets 75 times as many.
REQUESTS_PER_MACHINE_SECOND = 1.0
POST_SHARE = 0.3
MAX_CONCURRENT_REQUESTS = 32
EULER_CONSTANT = 0.5772

_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call_api(path, body=None, api_url=API_URL):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(api_url + path, data, {"Content-Type": "application/json"})
    with _opener.open(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
        return response.read()


class LoadGenerator(Thread):
    """Sends requests at Poisson times, in proportion to 1 / a device's rank in the fleet.

    It appends each acknowledged reading to `readings_path`, as a JSON line.
    """

    def __init__(
        self,
        node_index,
        node_count,
        seed,
        api_url=API_URL,
        mean_rate=REQUESTS_PER_MACHINE_SECOND,
        readings_path=os.devnull,
    ):
        super().__init__(daemon=True)
        self._readings_path = readings_path
        # By device and timestamp, so that concurrent posts do not correct each other.
        self._posted_loads = {}
        self._api_url, self._mean_rate = api_url, mean_rate
        self.should_stop = Event()
        self._node_count = node_count
        self._first_rank = 1 + Random(seed).sample(range(node_count), node_count)[node_index]
        self._random = Random(f"{seed}/{node_index}")
        self._outcomes = []

    def list_device_ids(self):
        return [
            device["device_id"] for device in self._send_request("devices", "/v1/devices") or ()
        ]

    def run(self):
        device_ids = None
        while not device_ids:
            if self.should_stop.wait(2):
                return
            device_ids = self.list_device_ids()
        device_count = len(device_ids) * self._node_count
        ranks = range(self._first_rank, device_count + 1, self._node_count)
        weights = list(accumulate(1 / rank for rank in ranks))
        share = weights[-1] / (log(device_count) + EULER_CONSTANT)
        rate = share * self._node_count * self._mean_rate
        pool = ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS)
        while not self.should_stop.wait(self._random.expovariate(rate)):
            [device_id] = self._random.choices(device_ids, cum_weights=weights)
            pool.submit(self._use_device, device_id, self._random.random() < POST_SHARE)
        pool.shutdown(wait=False, cancel_futures=True)

    def summarize_requests(self):
        outcomes = self._outcomes.copy()
        latencies = [seconds for name, seconds in outcomes if name == "forecast 200"]
        return {
            "request_counts": Counter(name for name, _ in outcomes),
            "max_forecast_seconds": round(max(latencies, default=0), 3),
        }

    def _use_device(self, device_id, is_posting):
        forecast = self._send_request("forecast", f"/v1/devices/{device_id}/forecast")
        if forecast and is_posting:
            timestamp = datetime.fromisoformat(forecast["origin"]) + timedelta(minutes=15)
            load_kw = forecast["load_kw"][0] * self._random.gauss(1, 0.1)
            load_kw = self._posted_loads.setdefault((device_id, timestamp), load_kw)
            reading = {"timestamp": timestamp.isoformat(), "load_kw": load_kw}
            if self._send_request("post", f"/v1/devices/{device_id}/readings", [reading]):
                with open(self._readings_path, "a") as file:
                    file.write(json.dumps([device_id, timestamp.timestamp(), load_kw]) + "\n")

    def _send_request(self, operation, path, body=None):
        start_time, status, response = time.monotonic(), 200, None
        try:
            response = json.loads(call_api(path, body, self._api_url))
        except (OSError, HTTPException) as error:
            status = getattr(error, "code", "unanswered")
        self._outcomes.append((f"{operation} {status}", time.monotonic() - start_time))
        return response
