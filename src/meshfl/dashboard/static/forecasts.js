// The clusters' live accuracy, and the forecast of the selected device.

import { createChart, createForecastChart } from "./chart.js";
import { getClusterColor } from "./colors.js";
import { createColorLabel, createElement, getCurrentHealth, markProblem, renderTable, setContent } from "./panels.js";

// As in the alert rules of deploy/forecast_alerts.yml.
const DEGRADED_RATIO = 2;
const MIN_COVERAGE = 0.5;

const formatPercent = (share, digits = 1) => `${(100 * share).toFixed(digits)}%`;
const formatLoad = (load) => `${load.toLocaleString("en", { maximumSignificantDigits: 4 })} kW`;
const formatTime = (unixSeconds, timeZoneName) =>
  new Date(1000 * unixSeconds).toLocaleString([], {
    month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", hourCycle: "h23", timeZoneName,
  });

// A score stands until the next one, so the newest extends to `endSeconds`.
function createErrorChart(points, endSeconds) {
  if (!points.length) return null;
  const extended = [...points, [Math.max(endSeconds, points.at(-1)[0]), ...points.at(-1).slice(1)]];
  const [served, persistence] = [1, 2].map((column) => Math.max(...points.map((point) => point[column])));
  // A day ahead, persistence is so much worse that its range would flatten the served error.
  const highest = Math.max(served, Math.min(persistence, 1.5 * served));
  return createChart(
    [1, 2].map((column) => extended.map((point) => [point[0], point[column]])),
    { range: [extended[0][0], extended.at(-1)[0]], format: formatTime },
    { range: [0, highest], format: formatPercent },
    "Mean absolute error, as a share of the mean load. Solid: served. Dashed: repeating the last reading. " +
      `Times are in ${new Intl.DateTimeFormat().resolvedOptions().timeZone}.`,
    260,
  );
}

function listScoreCells(snapshot, row) {
  const points = snapshot.errors[row.cluster_id] ?? [];
  const errors = points.map((point) => point[1]).sort((first, second) => first - second);
  const isDegraded = row.served_error > DEGRADED_RATIO * Math.max(errors[errors.length >> 2], 0.01);
  return [
    createErrorChart(points, snapshot.poll_unix_seconds),
    markProblem(formatPercent(row.served_error), isDegraded),
    formatPercent(row.persistence_error),
    `${row.bias > 0 ? "+" : ""}${formatPercent(row.bias)}`,
    markProblem(formatPercent(row.coverage, 0), row.coverage < MIN_COVERAGE),
    row.device_count,
  ];
}

// Each cluster of the region gets its scores, or the reason why it has none.
function listRegionRows(snapshot, region) {
  if (region.error) return [[`region ${region.region}`, "Unknown: it is unreachable."]];
  const health = getCurrentHealth(region);
  const reason = health
    ? "Under 3 of its devices have scored a day of forecasts yet."
    : `Unknown: ${region.health ? "the last report of the health is outdated" : "no round has gathered the health yet"}.`;
  const clusterIds = snapshot.status.fleet.clusters.map((cluster) => cluster.cluster_id);
  return clusterIds
    .filter((id) => snapshot.cluster_regions[id] === region.region)
    .map((id) => {
      const row = health?.accuracy.find((entry) => entry.cluster_id === id);
      return [createColorLabel(getClusterColor(snapshot, id), id), ...(row ? listScoreCells(snapshot, row) : [reason])];
    });
}

export function renderAccuracy(snapshot) {
  const { fleet, regions } = snapshot.status;
  const rows = fleet ? regions.flatMap((region) => listRegionRows(snapshot, region)) : [];
  const headers = ["Cluster", "Error (persistence dashed)", "Error", "Persistence", "Bias", "Coverage", "Devices"];
  renderTable("accuracy", headers, rows, fleet ? "The fleet has no clusters yet." : "Unknown: no node responds.");
}

// `result` has a `forecast` or an `error`. Null clears the panel.
export function renderForecast(result) {
  if (!result) return setContent("forecast");
  const { forecast, error } = result;
  if (!forecast) return setContent("forecast", createElement("p", {}, `No forecast: ${error}`));
  const { peak_kw, peak_upper_kw, rating_kw, overload_probability } = forecast;
  const times = forecast.timestamps.map((text) => Date.parse(text) / 1000);
  const stepSeconds = times[0] - Date.parse(forecast.origin) / 1000;
  // Each load is the mean of the step that starts at its timestamp.
  const listPoints = (loads) =>
    loads.flatMap((load, lead) => [[times[lead], load], [times[lead] + stepSeconds, load]]);
  const lowest = Math.min(...forecast.lower_kw);
  const levels = [
    [peak_kw, "peak"],
    [peak_upper_kw, "peak-upper"],
    [rating_kw, "rating"],
    [lowest < 0 && rating_kw ? -rating_kw : null, "rating"],
  ].filter(([load]) => load !== null);
  const loads = [0, lowest, ...forecast.upper_kw, ...forecast.load_kw, ...levels.map(([load]) => load)];
  const chart = createForecastChart(
    [forecast.load_kw, forecast.lower_kw, forecast.upper_kw].map(listPoints),
    levels,
    { range: [times[0], times.at(-1) + stepSeconds], format: (time) => formatTime(time, "short") },
    { range: [Math.min(...loads), Math.max(...loads)], format: formatLoad },
  );
  const createKey = (className, text) => createElement("span", { className: `key ${className}` }, text);
  const keys = [
    createKey("load", `expected load (${forecast.source} model)`),
    createKey("interval", "80% interval"),
    createKey("peak", `peak ${formatLoad(peak_kw)}`),
    createKey("peak-upper", `peak at 90% ${formatLoad(peak_upper_kw)}`),
    rating_kw === null ? createElement("span", {}, "no rating") : createKey("rating", `rating ${formatLoad(rating_kw)}`),
    rating_kw !== null &&
      markProblem(`overload probability ${formatPercent(overload_probability, 0)}`, overload_probability >= 0.5),
    forecast.stale && markProblem(`stale: ${forecast.stale_reason}`, true),
  ];
  setContent("forecast", chart, createElement("p", {}, ...keys.filter(Boolean)));
}
