"""A network of 11,800 parameters that forecasts a load from earlier moments of that load.

An analog is an earlier origin in the device's own history: the same time on an earlier day, or a
moment with similar preceding loads. The network weights what followed each analog. It keeps no
state, fits nothing ahead of a forecast, and computes each row of a batch from that row alone.

    forecast_loads(load_pretrained_parameters(), batch, horizon=4)

Forecasts: windows.py -> history.py -> analogs.py, pairs.py, experts.py -> inputs.py -> network.py.
Serving then applies calibration.py, floors.py and mixture.py, which no cluster trains.
Training: events.py -> examples.py -> loss.py -> optimizer.py, all driven by pretraining.py.
"""
