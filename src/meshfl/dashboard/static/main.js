// Polls the dashboard server and connects the controls to the map.

import { computeColors } from "./colors.js";
import { renderAccuracy, renderForecast } from "./forecasts.js";
import { DeviceMap } from "./map.js";
import {
  describeMissingDevice,
  renderLegend,
  renderLookup,
  renderPanels,
  renderSelection,
  setContent,
} from "./panels.js";

// Their sum bounds the time until the page shows that its server is frozen or cut off.
const POLL_INTERVAL_SECONDS = 2;
const REQUEST_TIMEOUT_SECONDS = 6;
// Longer than a node's default timeout, which is reported as that node's error instead.
const MAX_PENDING_SECONDS = 8;
const MAX_ALARM_COUNT = 4;

const colorMode = document.getElementById("color-mode");
const selectionHint = document.getElementById("selection").textContent;
const map = new DeviceMap(document.getElementById("map"), (row) => selectDevice(`rows/${row}`));
let snapshot = null;
let columns = null;
let selectedRow = null;
// Only the response to the newest selection is shown.
let selectionCount = 0;
// The `selectionCount` whose forecast is being fetched, or null.
let pendingForecast = null;

async function fetchResource(path) {
  const response = await fetch(`api/${path}`, {
    signal: AbortSignal.timeout(1000 * REQUEST_TIMEOUT_SECONDS),
  });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  const isJson = response.headers.get("Content-Type").startsWith("application/json");
  return isJson ? response.json() : response.arrayBuffer();
}

// The layout is that of DeviceTable.encode_columns.
function decodeColumns(buffer) {
  const rowCount = buffer.byteLength / 4;
  return {
    clusters: new Uint16Array(buffer, 0, rowCount),
    states: new Uint8Array(buffer, 2 * rowCount, rowCount),
    loads: new Uint8Array(buffer, 3 * rowCount, rowCount),
  };
}

const describeError = (error) => (error.name === "TimeoutError" ? "no response" : error.message);

function clearSelection(text) {
  selectionCount++;
  selectedRow = null;
  map.selectRow(null, false);
  setContent("selection", text);
  renderForecast(null);
}

// No poll awaits this, since a stalled node answers only after its timeout.
async function refreshForecast({ device_id, node, state }) {
  if (!node || ["unknown", "removed"].includes(state)) return renderForecast(null);
  if (pendingForecast === selectionCount) return;
  const expectedCount = (pendingForecast = selectionCount);
  const path = `forecast?${new URLSearchParams({ node, id: device_id })}`;
  const result = await fetchResource(path).catch((error) => ({ error: describeError(error) }));
  if (selectionCount !== expectedCount) return;
  pendingForecast = null;
  renderForecast(result);
}

function showDevice(device) {
  renderSelection(device);
  refreshForecast(device);
}

// Returns null if the mesh cannot be asked for this ID, or after another selection.
async function searchMesh(deviceId, expectedCount) {
  while (selectionCount === expectedCount) {
    const lookup = await fetchResource(`lookup?${new URLSearchParams({ id: deviceId })}`).catch(() => null);
    if (lookup?.status !== "pending") return lookup;
    if (selectionCount === expectedCount) setContent("selection", "Searching the mesh…");
  }
  return null;
}

// `searchedId` is null for a click on the map.
async function selectDevice(path, searchedId = null) {
  clearSelection("Searching…");
  const expectedCount = selectionCount;
  const device = await fetchResource(path).catch((error) => error);
  if (selectionCount !== expectedCount) return;
  if (device instanceof Error) {
    return setContent("selection", `Unknown: the request to meshfl dashboard failed (${describeError(device)}).`);
  }
  map.selectRow(device?.row ?? null, searchedId !== null && device !== null);
  const deviceId = device?.device_id ?? searchedId?.trim();
  if (deviceId && (device === null || device.state === "unknown")) {
    const lookup = await searchMesh(deviceId, expectedCount);
    if (selectionCount !== expectedCount) return;
    // Polls do not refresh it, since each query costs radio time.
    if (lookup) {
      renderForecast({ error: "only the device's own node has it, and that node is not queried." });
      return renderLookup(deviceId, lookup);
    }
  }
  selectedRow = device?.row ?? null;
  if (device) showDevice(device);
  else setContent("selection", describeMissingDevice(snapshot));
}

async function refreshSelection() {
  if (selectedRow === null) return;
  const device = await fetchResource(`rows/${selectedRow}`);
  if (device?.row === selectedRow) showDevice(device);
}

function updateColors() {
  if (!columns) return;
  const colors = computeColors(colorMode.value, snapshot, columns);
  map.setColors(colors);
  renderLegend(colors);
}

// `staleReason` is null while the page shows the fleet's present state.
function showAlarms(staleReason) {
  const alarms = [staleReason, ...(snapshot?.alarms ?? [])].filter(Boolean);
  const omittedCount = alarms.splice(MAX_ALARM_COUNT).length;
  if (omittedCount) alarms.push(`${omittedCount} more under Nodes, and Paused and waiting`);
  const textContent = alarms.join("\n");
  Object.assign(document.getElementById("alert"), { textContent, hidden: !textContent });
  document.body.classList.toggle("stale", staleReason !== null);
  const label = staleReason ? "stale: as last known" : "";
  for (const id of ["cluster-age", "health-staleness"]) setContent(id, label);
}

// Returns the reason why the page is stale, or null.
async function refreshPage() {
  const newest = await fetchResource("snapshot");
  if (newest === null) return snapshot && "This page is outdated: meshfl dashboard is starting.";
  if (newest.poll_unix_seconds !== snapshot?.poll_unix_seconds) {
    const newestColumns = decodeColumns(await fetchResource("columns"));
    const isOtherTable = snapshot !== null && newest.table_id !== snapshot.table_id;
    if (isOtherTable || map.positions.length !== 2 * newestColumns.states.length) {
      map.setPositions(new Float32Array(await fetchResource("positions")));
    }
    if (isOtherTable) {
      clearSelection(selectionHint);
      map.resetView();
    }
    [snapshot, columns] = [newest, newestColumns];
    updateColors();
    renderPanels(snapshot);
    renderAccuracy(snapshot);
    await refreshSelection();
    const pollTime = new Date(1000 * snapshot.poll_unix_seconds);
    setContent("updated", `Updated ${pollTime.toLocaleTimeString()}`);
  }
  if (newest.pending_seconds > MAX_PENDING_SECONDS) {
    const seconds = newest.pending_seconds.toFixed(0);
    return `This page is outdated: a poll of the nodes has been running for ${seconds} s.`;
  }
  return snapshot.status.fleet ? null : "No node responds.";
}

async function pollServer() {
  try {
    if (!document.hidden) showAlarms(await refreshPage());
  } catch (error) {
    const cause = error.name === "TimeoutError" ? "no response" : error.message;
    showAlarms(`This page is outdated: the update from meshfl dashboard failed (${cause}).`);
  }
  setTimeout(pollServer, 1000 * POLL_INTERVAL_SECONDS);
}

colorMode.addEventListener("change", updateColors);
document.getElementById("reset-view").addEventListener("click", () => map.resetView());
document.getElementById("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const id = event.target.device.value;
  selectDevice(`device?${new URLSearchParams({ id })}`, id);
});
pollServer();
