import asyncio
from types import SimpleNamespace

import numpy as np

from meshfl.node import background_fits
from tests.learning.support import create_buffer, create_workload, generate_loads


def test_fits_wait_for_an_idle_host_and_change_no_forecast(monkeypatch, caplog):
    monkeypatch.setattr(background_fits, "WINDOW_SECONDS", 0)
    loads = generate_loads(4)
    loads[1], loads[2, 3:] = np.nan, np.nan
    workload, fitted_devices = create_workload(create_buffer(loads)), []

    def refresh_fit(device, model):
        if has_fitted := workload.refresh_fit(device, model):
            fitted_devices.append(device)
        return has_fitted

    record = SimpleNamespace(clusters=[SimpleNamespace(head=SimpleNamespace(round=1))])
    # The buffer lacks device 192, so its fit raises before that of device 3.
    host = SimpleNamespace(specs=[0, 1, 2, 3, 192], newest_epoch=SimpleNamespace(record=record))
    host.settings = SimpleNamespace(step_seconds=900, round_interval_seconds=900)
    driver = SimpleNamespace(host=host, busy_seconds=0)

    async def run_host():
        spy = SimpleNamespace(refresh_fit=refresh_fit, fits_depend_on_model=False)
        forecasting = SimpleNamespace(workload=spy)
        task = asyncio.create_task(background_fits.run_background_fits(driver, forecasting))
        for _ in range(100):
            driver.busy_seconds += 1
            await asyncio.sleep(0)
        assert not fitted_devices
        for _ in range(2000):
            await asyncio.sleep(0)
        assert not task.done()

    asyncio.run(run_host())
    assert fitted_devices == [0, 3]
    assert "index 192" in caplog.text
    expected = create_workload(create_buffer(loads)).compute_forecasts(range(4), None)
    # A forecast that missed the cache would fail.
    monkeypatch.delattr("meshfl.learning.forecaster.fit_band")
    assert workload.compute_forecasts(range(4), None) == expected
