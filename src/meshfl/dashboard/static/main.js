// Polls the dashboard server and connects the controls to the map.

import { COLOR_MODES } from "./colors.js";
import { DeviceMap } from "./map.js";
import { renderLegend, renderPanels, renderSelection, setContent } from "./panels.js";

const RETRY_INTERVAL_SECONDS = 2;

const colorMode = document.getElementById("color-mode");
const map = new DeviceMap(document.getElementById("map"), (row) => selectDevice(`rows/${row}`));
let snapshot = null;
let columns = null;
let selectedRow = null;

async function fetchResource(path) {
  const response = await fetch(`api/${path}`);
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

async function selectDevice(path, shouldCenter = false) {
  const device = await fetchResource(path);
  selectedRow = device?.row ?? null;
  map.selectRow(selectedRow, shouldCenter && device !== null);
  if (device) renderSelection(device);
  else setContent("selection", "No device has this ID.");
}

async function refreshSelection() {
  if (selectedRow === null) return;
  const device = await fetchResource(`rows/${selectedRow}`);
  if (device?.row === selectedRow) renderSelection(device);
}

function updateColors() {
  if (!columns) return;
  const colors = COLOR_MODES[colorMode.value](snapshot, columns);
  map.setColors(colors);
  renderLegend(colors);
}

function showAlert(text) {
  Object.assign(document.getElementById("alert"), { textContent: text, hidden: !text });
}

async function refreshPage() {
  snapshot = await fetchResource("snapshot");
  columns = decodeColumns(await fetchResource("columns"));
  if (map.positions.length !== 2 * columns.states.length) {
    map.setPositions(new Float32Array(await fetchResource("positions")));
  }
  updateColors();
  renderPanels(snapshot);
  await refreshSelection();
  setContent("updated", `Updated ${new Date().toLocaleTimeString()}`);
  showAlert(snapshot.status.fleet ? "" : "No node responds. See the errors under Nodes.");
}

async function pollServer() {
  try {
    if (!document.hidden) await refreshPage();
  } catch (error) {
    showAlert(`This page is outdated: the update from meshfl dashboard failed (${error.message}).`);
  }
  setTimeout(pollServer, 1000 * (snapshot?.poll_interval_seconds ?? RETRY_INTERVAL_SECONDS));
}

colorMode.addEventListener("change", updateColors);
document.getElementById("reset-view").addEventListener("click", () => map.resetView());
document.getElementById("search").addEventListener("submit", (event) => {
  event.preventDefault();
  selectDevice(`device?${new URLSearchParams({ id: event.target.device.value })}`, true);
});
pollServer();
