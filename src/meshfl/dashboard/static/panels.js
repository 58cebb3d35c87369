// Tables and labels. All content enters the page as text nodes, never as markup.

import { getClusterColor } from "./colors.js";

const SHOWN_VERSION_COUNT = 5;
const OVERLOAD_RATIO = 5;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const formatCount = (count) => count.toLocaleString("en");
const sumValues = (counts) => Object.values(counts).reduce((total, count) => total + count, 0);

function formatBytes(count) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(count, 1)) / 3));
  return `${(count / 1000 ** exponent).toFixed(1)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function formatNames(names, limit) {
  const suffix = names.length > limit ? ` and ${names.length - limit} more` : "";
  return names.slice(0, limit).join(", ") + suffix || null;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.map((child) => child ?? "–"));
  return element;
}

export function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function renderTable(id, headers, rows, emptyText) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const table = createElement("table", {}, createRow("th", headers));
  table.append(...rows.map((cells) => createRow("td", cells)));
  setContent(id, rows.length ? table : createElement("p", {}, emptyText));
}

const createLabel = (...children) => createElement("span", { className: "label" }, ...children);

function createColorLabel(color, text) {
  const swatch = createElement("span", { className: "swatch" });
  swatch.style.background = `#${color.toString(16).padStart(6, "0")}`;
  return createLabel(swatch, text);
}

const markProblem = (text, isProblem) =>
  createElement("span", { className: isProblem ? "problem" : "" }, text);

function createStateCounts(counts) {
  const parts = Object.entries(counts).flatMap(([state, count]) => [
    ", ",
    createLabel(markProblem(`${formatCount(count)} ${state}`, state === "paused")),
  ]);
  return parts.length ? createElement("span", {}, ...parts.slice(1)) : null;
}

function createSparkline(values) {
  if (values.length < 2) return "";
  const high = Math.max(...values);
  // The vertical range is at least 10% of the loss, so that noise does not look like a trend.
  const range = Math.max(high - Math.min(...values), 0.1 * high) || 1;
  const points = values.map((value, index) => [
    (60 * index) / (values.length - 1),
    2 + (12 * (high - value)) / range,
  ]);
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  const line = svg.appendChild(document.createElementNS(SVG_NAMESPACE, "polyline"));
  line.setAttribute("points", points.join(" "));
  return svg;
}

function createChain(chain) {
  const links = chain.slice(-SHOWN_VERSION_COUNT).map((link) => {
    const isSaved = link.witnesses.length > 0;
    const durability = isSaved ? `saved on ${link.witnesses.join(", ")}` : "committed";
    const title = `version ${link.version}\nmodel ${link.model_hash}\n${durability}`;
    const className = isSaved ? "version saved" : "version";
    return createElement("span", { className, title }, link.round);
  });
  return createElement("span", { className: "chain" }, ...links);
}

function renderOverview({ fleet, nodes, state_counts }) {
  const figures = {
    Fleet: fleet?.fleet_id,
    Epoch: fleet?.epoch,
    Clusters: fleet?.clusters.length,
    "Nodes available": `${nodes.filter((node) => !node.error).length} of ${nodes.length}`,
    Voters: fleet && formatCount(fleet.roster_size),
    "Devices reporting": formatCount(sumValues(state_counts)),
    Training: formatCount(state_counts.training ?? 0),
    Paused: formatCount(state_counts.paused ?? 0),
  };
  const items = Object.entries(figures).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
  );
  setContent("overview", ...items);
}

function renderClusters(snapshot) {
  const rows = (snapshot.status.fleet?.clusters ?? []).map((cluster) => {
    const chain = snapshot.chains[cluster.cluster_id] ?? [];
    const losses = chain.map((link) => link.validation_loss).filter((loss) => loss !== null);
    return [
      createColorLabel(getClusterColor(snapshot, cluster.cluster_id), cluster.cluster_id),
      formatCount(cluster.member_count),
      createStateCounts(snapshot.status.activity[cluster.cluster_id].state_counts),
      cluster.round ? cluster.version : null,
      createChain(chain),
      createLabel(cluster.validation_loss?.toFixed(4), createSparkline(losses)),
      cluster.conductance?.toFixed(3),
    ];
  });
  const headers = [
    "Cluster", "Members", "Devices", "Version", "Chain (rounds)", "Validation loss", "Conductance",
  ];
  renderTable("clusters", headers, rows, "No partition is known yet.");
}

function renderWaiting({ waiting }) {
  const rows = waiting.map((entry) => [
    markProblem(entry.state, entry.state === "paused"),
    formatCount(entry.device_count),
    formatNames(entry.cluster_ids, 24),
    formatNames(entry.node_names, 3),
    entry.reason,
  ]);
  const headers = ["State", "Devices", "Clusters", "Nodes", "Reason"];
  renderTable("waiting", headers, rows, "No reporting device is paused or waiting.");
}

function renderBridges({ busiest_devices, mean_sent_bytes }) {
  const limits = { max: 2 * OVERLOAD_RATIO, high: OVERLOAD_RATIO, optimum: 0 };
  const rows = busiest_devices.map((device) => [
    device.device_id,
    device.node,
    device.cluster_id,
    formatBytes(device.sent_bytes),
    createLabel(
      createElement("meter", { ...limits, value: device.load_ratio }),
      markProblem(`${device.load_ratio.toFixed(1)}×`, device.load_ratio > OVERLOAD_RATIO),
    ),
  ]);
  setContent("mean-load", `busiest devices; the mean is ${formatBytes(mean_sent_bytes)}`);
  const headers = ["Device", "Node", "Cluster", "Sent", "Ratio to the mean"];
  renderTable("bridges", headers, rows, "No traffic is recorded yet.");
}

function renderCertificates({ fleet }) {
  const rows = (fleet?.cut_certificates ?? []).map((cut) => [
    cut.member_counts.map(formatCount).join(" | "),
    ...[cut.lower_bound, cut.conductance, cut.upper_bound].map((value) => value.toExponential(1)),
    cut.verdict,
  ]);
  const headers = ["Devices on each side", "λ₂/2", "Conductance", "√(2λ₂)", "Verdict"];
  renderTable("certificates", headers, rows, "No cut is recorded.");
}

function renderNodes({ nodes }) {
  const getSeverity = (node) => (node.error ? 2 : Number("paused" in node.state_counts));
  const rows = nodes
    .toSorted((first, second) => getSeverity(second) - getSeverity(first))
    .map((node) => [
      node.name + (node.proposer_ids.length ? " (proposer)" : ""),
      node.epoch,
      node.error ? markProblem(node.error, true) : createStateCounts(node.state_counts),
    ]);
  renderTable("nodes", ["Node", "Epoch", "Devices"], rows, "");
}

export function renderPanels(snapshot) {
  renderOverview(snapshot.status);
  renderClusters(snapshot);
  renderWaiting(snapshot.status);
  renderBridges(snapshot);
  renderCertificates(snapshot.status);
  renderNodes(snapshot.status);
}

export function renderLegend({ legend, indexes }) {
  const counts = new Uint32Array(legend.length);
  indexes.forEach((index) => counts[index]++);
  const labels = legend.map(({ color, label }, index) =>
    createColorLabel(color, `${label} (${formatCount(counts[index])})`),
  );
  setContent("legend", ...labels.filter((_, index) => counts[index]));
}

export function renderSelection(device) {
  const details = [
    device.state,
    device.cluster_id && `cluster ${device.cluster_id}`,
    device.node,
    `sent ${formatBytes(device.sent_bytes)} (${device.load_ratio.toFixed(1)}× the mean)`,
  ];
  const name = createElement("strong", {}, device.device_id);
  setContent("selection", name, `: ${details.filter(Boolean).join(", ")}`);
}
