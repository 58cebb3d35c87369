"""Keeps readings that a device's history cannot explain away from every model.

A device knows its median day and a band around it, wide enough for what it does at least once in
about ten days. In place of a reading far outside the band, models see the expected load. A lone
spike or placeholder zero therefore has no effect, and neither has an outage that has ended.
shifts.py forecasts a load that stays outside the band.
"""

from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import (
    Floats,
    Records,
    build_record,
    compute_median_of_three,
    interpolate_slots,
    map_readings,
    pad_steps,
    select_ranked,
    stack_lags,
    stack_shifts,
)
from meshfl.learning.calendar import DAY_TYPE_COUNT, Calendar, count_slots
from meshfl.learning.levels import compute_day_factors, find_episodes
from meshfl.learning.placeholders import (
    count_required_runs,
    find_rescaled_days,
    is_error_code,
    recurs_daily,
    recurs_weekly,
    remove_placeholders,
)
from meshfl.learning.shifts import (
    Shift,
    count_shift_steps,
    find_shift_sources,
    forecast_shifts,
    limit_forecasts,
)
from meshfl.learning.window import HISTORY_STEPS, MIN_SCALE_KW

# The median day and the band come from this many of the newest days with readings.
PROFILE_DAYS = 28
# The band ignores the newest days, in which levels.py cannot have confirmed a step yet.
UNCONFIRMED_DAYS = 3
# What happens on under 8% of the days does not widen the band. A weekly event happens on 14%.
USUAL_DAY_FRACTION = 0.92
# The band reaches this multiple of the usual extreme, in logarithmic units.
BAND_MARGIN = 1.3
# The band's least width: in units of the usual deviation at that time of day, and as a ratio.
MIN_BAND_MULTIPLE = 1.5
MIN_BAND_RATIO = 1.6
# The band ends at this multiple of the usual daily peak.
MAX_BAND_PEAKS = 3.0
# A lone reading of this multiple of the highest lasting load is a fault.
FAULT_PEAKS = 20.0
# In a shorter history every day counts as usual, so MAX_BAND_PEAKS applies instead.
_MIN_RANKED_DAYS = 10
# In a shorter history, medians cannot outvote an episode of a few days, and compute_day_factors
# needs up to _MAX_EPISODE_DAYS to tell a step from the weekly cycle. Episodes are then found by
# comparison with at least _MIN_OLDER_DAYS, and are steps once they have outlasted a weekend.
_MIN_ROBUST_DAYS = 19
_MAX_EPISODE_DAYS = 10
_MIN_OLDER_DAYS = 2
_MIN_STEP_DAYS = 2.6
# A weekly shutdown lasts from most of a day to two days and the adjacent nights.
_MIN_WEEKEND_DAYS = 0.5
_MAX_WEEKEND_DAYS = 3
# Forecasts stay within this multiple of the past peak and trough.
MAX_FORECAST_PEAKS = 1.8
# Deviations are ratios for loads above this fraction of the mean, and differences below it.
_LINEAR_RANGE = np.float32(0.05)
# Models see readings up to this multiple of the distance from the expected load to the band's edge.
MAX_VISIBLE_WIDTHS = 2.0
# A regular load deviates from its median day by under this fraction of its mean. Feeders and
# buildings do; single households deviate by about 0.6.
MAX_REGULAR_DEVIATION = 0.35
# The limits of this many whole windows fit the processor's cache.
_CHUNK_DEVICE_COUNT = 16


class ScreenedReadings(NamedTuple):
    # [device, step] in kW: the input of the models.
    loads: Floats
    # [device, 1, origin]: the bounds of any forecast.
    min_loads: Floats
    max_loads: Floats
    # None if no load has shifted at any origin.
    shift: Shift | None
    # [device, 1, origin] in kW: the newest reading where it continues an excursion from the band,
    # and NaN elsewhere.
    excursions: Floats
    # [device, step] in kW: the median day, from a day before the origins to the last lead.
    usual_loads: Floats
    # [device, step] in kW: the unscreened readings minus `usual_loads`, and 0 for a gap.
    deviations: Floats


def fit_band(values: Floats, calendar: Calendar) -> Records:
    """Describe the usual range of one device's `values`, [step] in kW with NaN for a gap."""
    slot_count = calendar.slot_count
    days = np.full((-(-HISTORY_STEPS // slot_count), slot_count), np.nan, np.float32)
    is_working_day = calendar.step_day_types[: len(values)] == 0
    days.flat[-len(values) :] = remove_placeholders(values, slot_count, is_working_day)
    # The rest of a day in which a wrong scale starts or ends does not show that day's level.
    is_rescaled = np.zeros(days.shape, np.bool_)
    is_rescaled.ravel()[-len(values) :][find_rescaled_days(values, slot_count)] = True
    day_factors = compute_day_factors(
        np.where(is_rescaled.any(axis=1, keepdims=True), np.nan, days)
    )
    loads = (days * day_factors[:, None]).ravel()[-len(values) :]
    screened = _remove_faults(loads, _select_fault_multiple(loads, slot_count))
    loads = _restore_habits(screened, loads, np.zeros(len(loads), np.bool_), slot_count)
    if np.count_nonzero(loads == loads) < _MIN_ROBUST_DAYS * slot_count:
        loads = _remove_episodes(loads, day_factors, calendar)
    grid, day_types = _fold_days(loads, calendar)
    profile, readings = _compute_median_days(grid, day_types), np.sort(grid[grid == grid])
    unit = np.float32(max(np.abs(readings).mean(), MIN_SCALE_KW))
    confirmed = slice(len(grid) - min(UNCONFIRMED_DAYS, len(grid) // 5))
    limits = _compute_limits(grid[confirmed] / unit, day_types[confirmed], profile / unit)
    mean_deviation = np.nanmean(np.abs(grid - profile[day_types])[confirmed])
    if readings[len(readings) // 100] < 0 < profile.max():
        # However rare such days are, weather moves a load that exports from its consumption to its
        # full export, on either day type.
        exports = np.fmin.reduce(grid[confirmed]) * (BAND_MARGIN / unit)
        np.minimum(limits[0], exports.clip(limits[0].min()), out=limits[0], where=exports < 0)
        limits[1] = np.maximum(limits[1], select_ranked(profile[profile > 0], 0.75) / unit)
    has_zero = (grid[confirmed] == 0).any(axis=1).astype(np.float32)
    # The second most extreme readings, since the most extreme may be a small spike.
    extremes = readings.take([1, len(readings) - 2], mode="clip")
    return build_record(
        end_step=calendar.first_step + len(values),
        day_factors=day_factors,
        unit=unit,
        # [expected or lowest or highest load, day type, slot], in multiples of `unit`.
        profiles=np.array([profile / unit, *limits], np.float16),
        is_zero_usual=select_ranked(has_zero, USUAL_DAY_FRACTION) > 0,
        is_regular=mean_deviation < MAX_REGULAR_DEVIATION * unit,
        trough=np.minimum(extremes[0], 0),
        peak=np.maximum(extremes[1], 0),
    )


def _fold_days(loads: Floats, calendar: Calendar) -> tuple[Floats, NDArray[np.intp]]:
    """Return [day, slot] for the newest PROFILE_DAYS with readings, and their day types."""
    grid = calendar.fold_series(loads[None], np.nan)[0]
    rows = np.flatnonzero((grid == grid).any(axis=1))[-PROFILE_DAYS:]
    return grid[rows], calendar.day_types[rows]


def _compute_median_days(grid: Floats, day_types: NDArray[np.intp]) -> Floats:
    """Return [day type, slot]. A type with under two days takes the median of all days."""
    profile = np.tile(select_ranked(grid, 0.5), (DAY_TYPE_COUNT, 1))
    for day_type in np.flatnonzero(np.bincount(day_types) > 1):
        medians = _select_medians(grid[day_types == day_type], profile[day_type])
        np.copyto(profile[day_type], medians, where=medians == medians)
    interpolate_slots(profile, profile == profile)
    return profile


def _select_medians(days: Floats, reference: Floats) -> Floats:
    """Return the median of `days`, [day, slot].

    Of two readings, the lower one counts. As far as they differ more than in the adjacent two
    hours, `reference` decides, shifted to their level in those hours. That level is also the limit
    where it fits the higher readings twice as well as the shape of `reference` does.
    """
    medians, is_tie = select_ranked(days, 0.5), (days == days).sum(axis=0) == 2
    if not is_tie.any():
        return medians
    slot_count, highest = days.shape[1], np.fmax.reduce(days)
    radius = max(slot_count // 12, 1)

    def stack_adjacent(series: Floats) -> Floats:
        padded = series.take(range(-radius, slot_count + radius), axis=1, mode="wrap")
        return stack_shifts(padded, 2 * radius + 1).reshape(-1, slot_count)

    def select_adjacent(series: Floats, fraction: float) -> Floats:
        return select_ranked(stack_adjacent(series), fraction)

    def sum_deviations(series: Floats) -> Floats:
        deviations = stack_adjacent(series[None]) - select_adjacent(series[None], 0.5)
        return np.asarray(np.nansum(np.abs(deviations), axis=0))

    # A fraction under 0.5 selects the lower day's level if the days differ throughout.
    expected = reference + select_adjacent(days - reference, 0.4)
    is_flat = 2 * sum_deviations(highest) < sum_deviations(highest - reference)
    np.minimum(expected, select_adjacent(days, 0.4), out=expected, where=is_flat)
    limits = highest - select_adjacent((highest - medians)[None], 0.5)
    return np.where(is_tie, np.maximum(np.minimum(expected, limits), medians), medians)


def _remove_episodes(loads: Floats, day_factors: Floats, calendar: Calendar) -> Floats:
    """Return `loads` without the ranges that depart most from the oldest days.

    If such a range has lasted long enough to be a step, rescale the loads before it instead, and
    update `day_factors` in place.
    """
    slot_count, (steps,) = calendar.slot_count, (loads == loads).nonzero()
    older_count = max(len(steps) - _MAX_EPISODE_DAYS * slot_count, _MIN_OLDER_DAYS * slot_count)
    # A weekend does not show how high a working day may be, so the older days include a whole one.
    working_counts = (calendar.step_day_types[steps] == 0).cumsum()
    older_count = max(older_count, int(working_counts.searchsorted(slot_count)) + 1)
    if older_count >= len(steps):
        return loads
    split = steps[older_count]
    grid, day_types = _fold_days(loads[:split], calendar)
    profile = _compute_median_days(grid, day_types)
    profile[0] = select_ranked(np.where(day_types[:, None], np.nan, grid), 0.5)
    usual = np.abs(calendar.unfold_grid(profile[calendar.day_types])[: len(loads)])
    floor = _LINEAR_RANGE * np.nanmean(np.abs(grid)) + np.float32(MIN_SCALE_KW)
    log_ratios = np.log((np.abs(loads) + floor) / (usual + floor))
    loads, newer_ratios = loads.copy(), log_ratios.copy()
    newer_ratios[:split] = np.nan
    for episode in find_episodes(newer_ratios, count_shift_steps(slot_count)):
        is_comparable = np.isin(calendar.step_day_types[episode], day_types)
        is_ongoing = episode.stop > steps[-1] - slot_count // 4
        if is_ongoing and is_comparable.sum() > _MIN_STEP_DAYS * slot_count:
            factor = np.exp(np.nanmedian(newer_ratios[episode]))
            later_days = (len(loads) - episode.start) // slot_count
            day_factors[: -later_days - 1] *= factor
            day_factors[-later_days - 1] = np.nan
            loads[: episode.start] *= factor
        elif not _is_weekly(log_ratios, episode, slot_count):
            loads[episode] = np.nan
    return loads


def _is_weekly(log_ratios: Floats, episode: slice, slot_count: int) -> bool:
    """Return whether an `episode` as long as a weekend has the same loads a week apart."""
    if not _MIN_WEEKEND_DAYS < (episode.stop - episode.start) / slot_count <= _MAX_WEEKEND_DAYS:
        return False
    padded = np.pad(log_ratios, 7 * slot_count, constant_values=np.nan)
    changes = np.abs([padded[episode], padded[14 * slot_count :][episode]] - log_ratios[episode])
    changes = changes[changes == changes]
    is_known = len(changes) >= count_shift_steps(slot_count)
    return is_known and bool(np.median(changes) < np.log(MIN_BAND_RATIO) / 2)


def remove_repeated_faults(
    values: Floats, is_repeat: NDArray[np.bool_], step_seconds: int
) -> Floats:
    """Replace the lone faults of a coarse meter with NaN. Repeated, they would count as lasting."""
    if not is_repeat.any():
        return values
    slot_count = count_slots(step_seconds)
    max_peaks = _select_fault_multiple(values, slot_count)
    screened = map_readings(partial(_remove_faults, max_peaks=max_peaks), values, is_repeat)
    return _restore_habits(screened, values, is_repeat, slot_count)


def _restore_habits(
    screened: Floats, values: Floats, is_repeat: NDArray[np.bool_], slot_count: int
) -> Floats:
    """Return `screened` with those of the removed `values` that recur at a similar size."""
    loads, magnitudes, is_reading = screened.copy(), np.abs(values), values == values
    others = magnitudes[screened == screened]
    for magnitude in np.unique(magnitudes[is_reading & np.isnan(screened)]):
        is_similar = (magnitudes >= magnitude / 2) & (magnitudes <= magnitude * 2)
        is_code = is_error_code(magnitudes[is_similar], others)
        is_coarse = is_repeat[is_similar].any()
        if is_code and not is_coarse and magnitude > FAULT_PEAKS * others.max():
            continue
        min_count = count_required_runs(is_code)
        is_habit = recurs_daily(is_similar, is_reading, slot_count, min_count)
        if not is_habit and is_coarse:
            # Finer readings of such a load would be no lone spikes, whenever it runs.
            steps = np.flatnonzero(is_similar & ~is_repeat)
            is_frequent = len(steps) > max(is_reading.sum() / slot_count / 2, 2)
            is_habit = is_frequent and np.ptp(magnitudes[steps]) > 0
            is_habit = is_habit or len(steps) > 2 * min_count
            is_habit = is_habit or recurs_weekly(steps, slot_count, min_count)
        if is_habit:
            np.copyto(loads, values, where=magnitudes == magnitude)
    return loads


def _select_fault_multiple(loads: Floats, slot_count: int) -> float:
    is_long = np.count_nonzero(loads == loads) >= _MIN_RANKED_DAYS * slot_count
    return FAULT_PEAKS if is_long else MAX_BAND_PEAKS


def _remove_faults(loads: Floats, max_peaks: float) -> Floats:
    """Replace lone zeros and extreme spikes with NaN, unless that leaves no reading."""
    magnitudes = np.abs(loads)
    # The padding keeps the first reading from counting twice.
    peak = compute_median_of_three(pad_steps(magnitudes[None, loads == loads], 1, 0)).max()
    is_zero = np.concatenate([[False], loads == 0, [False]])
    is_fault = is_zero[1:-1] & ~is_zero[:-2] & ~is_zero[2:]
    is_fault |= magnitudes > max_peaks * (peak or np.inf)
    return loads if (is_fault | np.isnan(loads)).all() else np.where(is_fault, np.nan, loads)


def _compute_limits(grid: Floats, day_types: NDArray[np.intp], profile: Floats) -> Floats:
    """Return the lowest and the highest usual load, [2, day type, slot], in the unit of `grid`."""
    signs = np.array([-1, 1], np.float32)[:, None]
    centers = np.arcsinh(profile / _LINEAR_RANGE)
    # [day, side, slot]
    deviations = np.fmax(
        (np.arcsinh(grid / _LINEAR_RANGE) - centers[day_types])[:, None] * signs, 0
    )
    # An event may come an hour earlier or later on another day.
    radius = max(grid.shape[1] // 24, 1)
    padded = deviations.take(range(-radius, grid.shape[1] + radius), axis=2, mode="wrap")
    spreads = select_ranked(stack_shifts(padded, 2 * radius + 1).max(axis=2), USUAL_DAY_FRACTION)
    # The median of few days lies closer to those days than to the next one.
    spreads = np.maximum(spreads * (1 + 2 / len(grid)), np.log(MIN_BAND_RATIO) / MIN_BAND_MULTIPLE)
    multiples = BAND_MARGIN * select_ranked((deviations / spreads).max(axis=2), USUAL_DAY_FRACTION)
    widths = signs * spreads * np.maximum(multiples, MIN_BAND_MULTIPLE)[:, None]
    peak = select_ranked(np.fmax.reduce(np.abs(grid), axis=1), USUAL_DAY_FRACTION)
    bound = np.arcsinh(MAX_BAND_PEAKS * np.maximum(peak, 1) / _LINEAR_RANGE)
    return np.asarray(_LINEAR_RANGE * np.sinh((centers + widths[:, None]).clip(-bound, bound)))


def remove_anomalies(bands: Records, values: Floats, calendar: Calendar) -> Floats:
    """Return `values` at today's level, with NaN for all that a model should not learn from."""
    loads = _rescale_days(bands, values, calendar)
    loads[_find_hidden_steps(bands, _decode_limits(bands, calendar), loads, calendar)] = np.nan
    return loads


def screen_readings(
    bands: Records,
    values: Floats,
    calendar: Calendar,
    origin_count: int,
    is_repeat: NDArray[np.bool_] | None,
) -> ScreenedReadings:
    """Prepare forecasts from the last `origin_count` steps of `values`, [device, step]."""
    loads, limits = _rescale_days(bands, values, calendar), _decode_limits(bands, calendar)
    is_hidden = _find_hidden_steps(bands, limits, loads, calendar)
    cells, step_count = _find_limit_cells(calendar), values.shape[1]
    limits = limits.reshape(*limits.shape[:2], -1)
    recent = slice(max(step_count - origin_count - calendar.slot_count - 2, 0), step_count)
    recent_limits = limits.take(cells[recent.start :], axis=2)
    expected, lowest, highest = recent_limits[:, :, : step_count - recent.start].swapaxes(0, 1)
    stretched = expected + MAX_VISIBLE_WIDTHS * (loads[:, recent] - expected)
    is_outside = (stretched < lowest) | (stretched > highest)
    units, is_anomalous = bands["unit"][:, None], is_outside | is_hidden[:, recent]
    is_repeat = np.zeros(values.shape, np.bool_) if is_repeat is None else is_repeat
    is_lone = _find_lone_repeats(is_anomalous, is_repeat[:, recent])
    sources = find_shift_sources(
        loads[:, recent], expected, is_anomalous, is_lone, calendar.slot_count
    )
    is_anomalous = np.take_along_axis(is_anomalous, sources, axis=1)
    is_lone = _find_lone_repeats(is_anomalous, is_repeat[:, recent])
    shift = forecast_shifts(
        loads[:, recent] / units,
        recent_limits[:, 0] / units,
        is_anomalous,
        is_lone,
        sources,
        bands["is_regular"],
        limits[:, 0] / units,
        calendar.slot_count,
        origin_count,
    )
    # Unlike a spike, such a reading is much closer to the previous one, or to the line through the
    # previous two, than to the expected load.
    current, previous, earlier = stack_lags(loads[:, recent], 3).swapaxes(0, 1)
    distances = np.fmin(np.abs(current - previous), np.abs(current - 2 * previous + earlier))
    is_confirmed = 2 * distances < np.abs(current - expected)
    excursions = np.where(is_outside & is_confirmed & ~is_lone, current, np.float32(np.nan))
    if shift:
        rows = shift.weights.any(axis=(1, 2))
        median_days = limits[rows, 0] / units[rows]
        shift.forecasts[rows] = limit_forecasts(
            shift.forecasts[rows],
            loads[rows] / units[rows],
            median_days.take(cells[:step_count], axis=1),
            median_days,
        )
        units = units[:, None]
        shift = shift._replace(forecasts=shift.forecasts * units, levels=shift.levels * units)
    newest = loads[:, -origin_count - 2 :]
    newest = np.where(newest == newest, newest, np.float32(0))
    lasting_loads = compute_median_of_three(newest)[:, None, -origin_count:]
    growth = np.maximum(shift.ratios, 1) if shift else 1
    readings = np.where(is_repeat, np.float32(0), values)

    def compute_bounds(name: str, sign: int) -> Floats:
        extremes = np.maximum(sign * bands[name][:, None, None] * growth, sign * lasting_loads)
        shown_extremes = _find_second_highest(sign * readings, origin_count)
        # Adding 0 turns -0.0 into 0.0.
        return np.asarray(sign * MAX_FORECAST_PEAKS * np.minimum(extremes, shown_extremes) + 0)

    return ScreenedReadings(
        loads=_replace_anomalies(loads, limits[:, 0], cells, is_hidden),
        min_loads=compute_bounds("trough", -1),
        max_loads=compute_bounds("peak", 1),
        shift=shift,
        excursions=excursions[:, None, -origin_count:],
        usual_loads=recent_limits[:, 0],
        deviations=np.nan_to_num(values[:, recent] - expected),
    )


def _find_second_highest(readings: Floats, origin_count: int) -> Floats:
    """Return [device, 1, origin]: the second highest reading up to each origin, or at least 0."""
    older, newer = np.split(pad_steps(np.fmax(readings, 0), 2, 0), [-origin_count], axis=1)
    series = np.concatenate([np.partition(older, -2)[:, -2:], newer], axis=1)
    candidates = np.minimum(series[:, 1:], np.maximum.accumulate(series, axis=1)[:, :-1])
    return np.asarray(np.maximum.accumulate(candidates, axis=1)[:, None, -origin_count:])


def _find_lone_repeats(
    is_anomalous: NDArray[np.bool_], is_repeat: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return the mask of the repeats of each coarse reading that follows no anomalous one."""
    if not is_repeat.any():
        return is_repeat
    sources = np.maximum.accumulate(np.arange(is_repeat.shape[1]) * ~is_repeat, axis=1)
    return is_repeat & ~np.take_along_axis(is_anomalous, np.maximum(sources - 1, 0), axis=1)


def _rescale_days(bands: Records, values: Floats, calendar: Calendar) -> Floats:
    """Return a copy of `values` at today's level."""
    loads = values.copy()
    for row in np.flatnonzero((bands["day_factors"] != 1).any(axis=1)):
        stop = bands["end_step"][row] - calendar.first_step
        loads[row, :stop] *= bands["day_factors"][row].repeat(calendar.slot_count)[-stop:]
    return loads


def _decode_limits(bands: Records, calendar: Calendar) -> Floats:
    """Return [device, expected or lowest or highest visible load, day type, slot] in kW.

    If `calendar` has holidays, they are a further day type.
    """
    limits: Floats = bands["profiles"].astype(np.float32)
    limits *= bands["unit"][:, None, None, None]
    limits[:, 1:] += (MAX_VISIBLE_WIDTHS - 1) * (limits[:, 1:] - limits[:, :1])
    if not calendar.holidays:
        return limits
    # A device may or may not observe a holiday.
    holiday = limits[:, 0, -1], limits[:, 1].min(axis=1), limits[:, 2].max(axis=1)
    return np.concatenate([limits, np.stack(holiday, axis=1)[:, :, None]], axis=2)


@lru_cache(maxsize=4)
def _find_limit_types(calendar: Calendar) -> NDArray[np.intp]:
    """Return each day's index on the day type axis of the limits."""
    day_types = calendar.day_types.copy()
    day_types[calendar.holidays] = DAY_TYPE_COUNT
    return day_types


@lru_cache(maxsize=4)
def _find_limit_cells(calendar: Calendar) -> NDArray[np.intp]:
    """Return each step's flat index into the [day type, slot] axes of the limits."""
    days, slots = np.divmod(calendar.cells, calendar.slot_count)
    return np.asarray(_find_limit_types(calendar)[days] * calendar.slot_count + slots)


def _find_hidden_steps(
    bands: Records, limits: Floats, loads: Floats, calendar: Calendar
) -> NDArray[np.bool_]:
    """Return the mask of the `loads` that lie beyond the limits, or are an unusual zero."""
    is_hidden: NDArray[np.bool_] = loads == 0
    is_hidden[bands["is_zero_usual"]] = False
    for start in range(0, len(loads), _CHUNK_DEVICE_COUNT):
        rows = slice(start, start + _CHUNK_DEVICE_COUNT)
        grid = limits[rows, 1:].take(_find_limit_types(calendar), axis=2)
        lowest, highest = calendar.unfold_grid(grid)[:, :, : loads.shape[1]].swapaxes(0, 1)
        is_hidden[rows] |= (loads[rows] < lowest) | (loads[rows] > highest)
    return is_hidden


def _replace_anomalies(
    loads: Floats, expected: Floats, cells: NDArray[np.intp], is_anomalous: NDArray[np.bool_]
) -> Floats:
    """Overwrite anomalies with the expected load. The first of a run keeps the last deviation.

    `cells` holds the column of `expected` for each step.
    """
    rows, steps = np.divmod(np.flatnonzero(is_anomalous), loads.shape[1])
    previous = np.maximum(steps - 1, 0)
    deviations = loads[rows, previous] - expected[rows, cells[previous]]
    deviations[is_anomalous[rows, previous] | np.isnan(deviations)] = 0
    loads[rows, steps] = expected[rows, cells[steps]] + deviations
    return loads
