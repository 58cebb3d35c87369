"""What a learned forecaster pays on real households for following a threefold step in two hours.

READINGS holds a readings.parquet of 15-minute loads without gaps. Gradient boosting predicts the
next hour's mean load. Its training data also holds a copy of every example with a step, at a weight
that stands for the odds of a step. It is scored on other households. This needs scikit-learn.
"""

import argparse
from pathlib import Path

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from pyarrow import parquet
from sklearn.ensemble import HistGradientBoostingRegressor

STEP_GAIN = 3
HISTORY_STEPS = 21 * 96
# One step a year has the odds 3e-5 at each origin.
STEP_ODDS = (0, 3e-5, 0.01, 0.1, 0.3, 1, 3)


def build_examples(loads, gain):
    """Return the features and the targets, in units of the mean load."""
    examples = []
    for origin in range(HISTORY_STEPS + 8, loads.shape[1] - 4, 7):
        series = loads[:, origin - HISTORY_STEPS - 8 : origin + 4]
        series = series / series[:, :-12].mean(axis=1, keepdims=True)
        past, recent, target = series[:, :-12], gain * series[:, -12:-4], gain * series[:, -4:]
        days, level = past.reshape(len(loads), -1, 96), recent.mean(axis=1)
        usual_levels, usual_targets = days[:, :, :8].mean(axis=2), days[:, :, 8:12].mean(axis=2)
        periods = sliding_window_view(past, 8, axis=1)[:, ::8]
        features = [
            recent,
            past[:, -4:],
            level,
            level / (usual_levels.mean(axis=1) + 0.01),
            recent.min(axis=1) / (np.median(days[:, :, :8].min(axis=2), axis=1) + 0.01),
            (usual_levels < level[:, None]).mean(axis=1),
            (periods.mean(axis=2) < level[:, None]).mean(axis=1),
            (periods.min(axis=2) < recent.min(axis=1, keepdims=True)).mean(axis=1),
            recent.max(axis=1) / past.max(axis=1),
            past[:, -96:].mean(axis=1),
            usual_levels.std(axis=1),
            usual_targets.mean(axis=1),
            usual_targets[:, [-1, -7]],
        ]
        examples.append((np.column_stack(features), target.mean(axis=1)))
    return [np.concatenate(arrays) for arrays in zip(*examples, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", metavar="READINGS", type=Path)
    table = parquet.read_table(parser.parse_args().path / "readings.parquet")
    device_ids, rows = np.unique(table["device_id"].to_pylist(), return_inverse=True)
    order = np.lexsort((table["timestamp"].to_numpy(), rows))
    loads = table["load_kw"].to_numpy()[order].reshape(len(device_ids), -1)
    loads = loads[(np.median(loads[:, :HISTORY_STEPS], axis=1) > 0.05) & (loads.min(axis=1) >= 0)]
    plain, stepped = (build_examples(loads[::2], gain) for gain in (1, STEP_GAIN))
    (features, targets), (step_features, _) = (
        build_examples(loads[1::2], gain) for gain in (1, STEP_GAIN)
    )
    for odds in STEP_ODDS:
        model = HistGradientBoostingRegressor(loss="poisson", max_iter=300, random_state=0)
        model.fit(
            *map(np.concatenate, zip(plain, stepped, strict=True)),
            sample_weight=np.repeat([1, odds], len(plain[1])),
        )
        forecasts = model.predict(features)
        ratio = np.median(model.predict(step_features) / (STEP_GAIN * forecasts))
        errors = forecasts - targets
        print(
            f"odds {odds:g}: {ratio:.2f} of a step; without one, MAE {np.abs(errors).mean():.3f}, "
            f"RMSE {np.sqrt((errors**2).mean()):.3f}, bias {errors.sum() / targets.sum():+.1%}",
            flush=True,
        )


if __name__ == "__main__":
    main()
