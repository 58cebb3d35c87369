// Tables and labels. All content enters the page as text nodes, never as markup.

import { createChart } from "./chart.js";
import { getClusterColor, getGroupLabel } from "./colors.js";

const SHOWN_VERSION_COUNT = 5;
const OVERLOAD_RATIO = 5;
const NO_NODE_TEXT = "Unknown: no node responds.";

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

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.map((child) => child ?? "–"));
  return element;
}

export function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

export function renderTable(id, headers, rows, emptyText) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const table = createElement("table", {}, createRow("th", headers));
  table.append(...rows.map((cells) => createRow("td", cells)));
  setContent(id, rows.length ? table : createElement("p", {}, emptyText));
}

const createLabel = (...children) => createElement("span", { className: "label" }, ...children);

const createLines = (...lines) =>
  createElement("div", {}, ...lines.map((line) => createElement("div", {}, line)));

export function createColorLabel(color, text) {
  const swatch = createElement("span", { className: "swatch" });
  swatch.style.background = `#${color.toString(16).padStart(6, "0")}`;
  return createLabel(swatch, text);
}

export const markProblem = (text, isProblem) =>
  createElement("span", { className: isProblem ? "problem" : "" }, text);

function createStateCounts(counts) {
  const parts = Object.entries(counts).flatMap(([state, count]) => [
    ", ",
    createLabel(markProblem(`${formatCount(count)} ${state}`, state === "paused")),
  ]);
  return parts.length ? createElement("span", {}, ...parts.slice(1)) : null;
}

function createLossChart(chain) {
  const links = chain.filter((link) => link.validation_loss !== null);
  const losses = links.map((link) => link.validation_loss);
  if (links.length < 2) return losses[0]?.toFixed(4);
  const high = Math.max(...losses);
  return createChart(
    [links.map((link) => [link.round, link.validation_loss])],
    { range: [links[0].round, links.at(-1).round], format: formatCount },
    // The range is at least 10% of the loss, so that noise does not look like a trend.
    { range: [Math.min(...losses, 0.9 * high), high], format: (loss) => loss.toFixed(3) },
    `Newest: ${losses.at(-1).toFixed(4)}`,
  );
}

function createDayChart(days) {
  if (!days) return null;
  return createChart(
    days.map((loads) => loads.map((load, slot) => [(24 * (slot + 0.5)) / loads.length, load])),
    { range: [0, 24], format: (hour) => `${hour}:00` },
    {
      range: [Math.min(0, ...days.flat()), Math.max(...days.flat())],
      format: (load) => `${Math.round(100 * load)}%`,
    },
    "Share of a member's mean absolute load, by local time. Solid: working days. Dashed: weekends.",
  );
}

function createChain(chain) {
  const links = chain.slice(-SHOWN_VERSION_COUNT).map((link) => {
    const isSaved = link.witnesses.length > 0;
    const durability = isSaved
      ? `saved on ${link.witnesses.join(", ")}`
      : "committed; whether it is saved is unknown, since no queried node lists it";
    const title = `version ${link.version}\nmodel ${link.model_hash}\n${durability}`;
    const className = isSaved ? "version saved" : "version";
    return createElement("span", { className, title }, link.round, isSaved ? "" : "?");
  });
  return createElement("span", { className: "chain" }, ...links);
}

export const getCurrentHealth = (region) => (region.health_outdated ? null : region.health);

// The region's health stands in for the devices of the nodes that are not queried.
function countRegionStates(region, hasAllNodes) {
  const isCovered = !region.error && sumValues(region.state_counts) >= region.roster_size;
  if (hasAllNodes || isCovered) return { counts: region.state_counts, isComplete: true };
  const health = getCurrentHealth(region);
  return { counts: (health ?? region).state_counts, isComplete: health !== null };
}

function renderOverview({ fleet, status, has_all_nodes }) {
  const { nodes, regions } = status;
  const parts = regions.map((region) => countRegionStates(region, has_all_nodes));
  const formatTotal = (getCount) => formatCount(sumValues(parts.map(({ counts }) => getCount(counts))));
  const prefix = parts.every((part) => part.isComplete) ? "" : "at least ";
  const formatState = (state) => (status.fleet ? prefix + formatTotal((counts) => counts[state] ?? 0) : "unknown");
  const reachedCount = regions.filter((region) => !region.error).length;
  const figures = {
    ...(regions.length > 1
      ? { "Regions reached": `${reachedCount} of ${regions.length}` }
      : { Fleet: fleet?.fleet_id, Epoch: fleet?.epoch }),
    Clusters: fleet?.clusters.length,
    "Nodes available": `${nodes.filter((node) => !node.error).length} of ${nodes.length}`,
    Voters: fleet && formatCount(fleet.roster_size),
    "Devices reporting": formatTotal(sumValues),
    Training: formatState("training"),
    Paused: formatState("paused"),
  };
  const items = Object.entries(figures).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
  );
  setContent("overview", ...items);
}

function countMembers({ status }, cluster) {
  const counts = status.activity[cluster.cluster_id]?.state_counts ?? {};
  const unknown = cluster.member_count - sumValues(counts);
  return unknown > 0 ? { ...counts, unknown } : counts;
}

function createPolicyLabels({ frozen, rollback }) {
  const texts = [frozen && "frozen", rollback && `rollback to version ${rollback.version}: ${rollback.state}`];
  return texts.filter(Boolean).map((text) => createElement("span", { className: "policy" }, text));
}

function renderClusters(snapshot) {
  const rows = (snapshot.fleet?.clusters ?? []).map((cluster) => {
    const { chain, typical_days } = snapshot.details[cluster.cluster_id];
    return [
      createLines(
        createColorLabel(getClusterColor(snapshot, cluster.cluster_id), cluster.cluster_id),
        ...[getGroupLabel(snapshot, cluster)].filter(Boolean),
        cluster.conductance?.toFixed(3),
      ),
      createLines(
        formatCount(cluster.member_count),
        createStateCounts(countMembers(snapshot, cluster)),
      ),
      createDayChart(typical_days),
      createLossChart(chain),
      createLines(cluster.round ? cluster.version : null, createChain(chain), ...createPolicyLabels(cluster)),
    ];
  });
  const headers = [
    "Cluster, conductance", "Members", "Typical day (weekend dashed)", "Validation loss by round",
    "Version, newest rounds",
  ];
  const emptyText = snapshot.fleet ? "The fleet has no clusters yet." : "No node has responded.";
  renderTable("clusters", headers, rows, emptyText);
}

function renderWaiting({ waiting, fleet }) {
  const rows = waiting.map((entry) => [
    markProblem(entry.state, entry.is_fault),
    formatCount(entry.device_count),
    formatNames(entry.cluster_ids, 24),
    formatNames(entry.node_names, 3),
    entry.reason,
  ]);
  const headers = ["State", "Devices", "Clusters", "Nodes", "Reason"];
  const emptyText = fleet ? "No reporting device is paused or waiting." : NO_NODE_TEXT;
  renderTable("waiting", headers, rows, emptyText);
}

function renderBridges({ busiest_devices, mean_sent_bytes, traffic_period_seconds: seconds }) {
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
  const mean = formatBytes(mean_sent_bytes);
  setContent("mean-load", `busiest in the last ${seconds} to ${2 * seconds} s; the mean is ${mean}`);
  const headers = ["Device", "Node", "Cluster", "Sent", "Ratio to the mean"];
  renderTable("bridges", headers, rows, "No recent traffic is recorded.");
}

function renderCertificates({ fleet }) {
  const rows = (fleet?.cut_certificates ?? []).map((cut) => [
    cut.member_counts.map(formatCount).join(" | "),
    Number.isInteger(cut.epoch) ? `after epoch ${cut.epoch}` : "at the last partition",
    ...[cut.lower_bound, cut.conductance, cut.upper_bound].map((value) => value.toExponential(1)),
    cut.verdict,
  ]);
  const headers = ["Devices on each side", "Estimated", "λ₂/2", "Conductance", "√(2λ₂)", "Verdict"];
  renderTable("certificates", headers, rows, "No cut is recorded.");
}

function renderNodes({ nodes, regions }) {
  const listRegionCells = (cell) => (regions.length > 1 ? [cell] : []);
  const getProblem = (node) => node.error ?? node.disk_problem;
  const getSeverity = (node) => (getProblem(node) ? 2 : Number("paused" in node.state_counts));
  const rows = nodes
    .toSorted((first, second) => getSeverity(second) - getSeverity(first))
    .map((node) => [
      node.name + (node.proposer_ids.length ? " (proposer)" : ""),
      ...listRegionCells(node.region),
      node.epoch,
      createStateCounts(node.state_counts),
      getProblem(node) && markProblem(getProblem(node), true),
    ]);
  renderTable("nodes", ["Node", ...listRegionCells("Region"), "Epoch", "Devices", "Problem"], rows, "");
}

function describeRegion({ error, health, health_outdated, quorum_problem }) {
  if (error) return markProblem(`unreachable: ${error}`, true);
  if (quorum_problem) return markProblem(`paused: ${quorum_problem}`, true);
  if (!health || health_outdated) return "unknown";
  const counts = Object.entries({ ...health.state_counts, absent: health.absent_count });
  return createStateCounts(Object.fromEntries(counts.filter(([, count]) => count)));
}

function renderRegions({ regions }) {
  document.getElementById("region-section").hidden = regions.length < 2;
  const rows = [...regions]
    .sort((first, second) => !first.error - !second.error)
    .map((row) => [
      row.region,
      row.epoch,
      row.roster_size && formatCount(row.roster_size),
      describeRegion(row),
      row.health && `${formatCount(Math.round(row.health.age_seconds))} s`,
    ]);
  renderTable("regions", ["Region", "Epoch", "Voters", "Health", "Age"], regions.length < 2 ? [] : rows, "");
}

function renderHealth({ fleet, health_outdated, regions }) {
  for (const id of ["health-age", "worst-devices", "relays"]) setContent(id);
  if (!fleet) return setContent("health", NO_NODE_TEXT);
  const { health } = fleet;
  if (regions.some((region) => region.error)) return setContent("health", "Unknown: a region is unreachable.");
  if (!health) return setContent("health", "The next round will gather the fleet's health.");
  const age = formatCount(Math.round(health.age_seconds));
  if (health_outdated) {
    return setContent("health", `Unknown: no report has reached the queried nodes for ${age} s.`);
  }
  setContent("health-age", `merged over the mesh ${age} s before the update`);
  const counts = Object.entries({ ...health.state_counts, absent: health.absent_count });
  setContent(
    "health",
    createStateCounts(Object.fromEntries(counts.filter(([, count]) => count))),
    `; ${formatCount(health.lagging_count)} lagging, ${formatCount(health.stale_count)} stale, `,
    `${formatCount(health.failing_disk_count)} with a failing disk`,
  );
  const rows = health.worst_devices.map((device) => [
    device.device_id,
    device.state,
    device.lag_rounds,
    device.stale ? "yes" : "no",
    markProblem(device.failing_disk ? "failing" : "ok", device.failing_disk),
    device.cause,
  ]);
  const headers = ["Worst device", "State", "Rounds behind", "Stale", "Disk", "Cause"];
  renderTable("worst-devices", headers, rows, "");
  const relays = health.busiest_relays.map(
    (relay) => `${relay.device_id} (${formatBytes(relay.bytes_per_round)})`,
  );
  setContent("relays", relays.length ? `Busiest relays, per round: ${relays.join(", ")}` : "");
}

export function renderPanels(snapshot) {
  renderOverview(snapshot);
  const textContent = snapshot.notices.join("\n");
  Object.assign(document.getElementById("notice"), { textContent, hidden: !textContent });
  renderHealth(snapshot.status);
  renderClusters(snapshot);
  renderWaiting(snapshot.status);
  renderBridges(snapshot);
  renderCertificates(snapshot);
  renderRegions(snapshot.status);
  renderNodes(snapshot.status);
}

export function renderLegend({ legend, indexes }) {
  const counts = new Uint32Array(legend.length);
  indexes.forEach((index) => counts[index]++);
  const labels = legend.map(({ color, label }, index) =>
    createColorLabel(color, `${label} (${formatCount(counts[index])})`),
  );
  setContent("legend", ...labels.filter((_, index) => counts[index] && !legend[index].isHidden));
}

function describeLag({ lag_rounds, is_lag_exact }) {
  const text = `${lag_rounds} ${lag_rounds === 1 ? "round" : "rounds"} behind`;
  if (is_lag_exact) return { null: "no longer trained", 0: "up to date" }[lag_rounds] ?? text;
  return lag_rounds ? `at least ${text}` : "lag unknown: the queried nodes may have missed rounds";
}

function describeServing(device) {
  const { serving, cluster_id } = device;
  if (!serving) return "serves no version";
  const origin = serving.cluster_id === cluster_id ? "" : ` of ${serving.cluster_id}`;
  const position = `round ${serving.round}, ${describeLag(device)}`;
  return `serves version ${serving.version}${origin} (${position})`;
}

export function describeMissingDevice(snapshot) {
  const { fleet, nodes, regions, state_counts } = snapshot?.status ?? {};
  const hasAllVoters = fleet?.epoch >= 0 && sumValues(state_counts) >= fleet.roster_size;
  if (hasAllVoters && ![...nodes, ...regions].some((entry) => entry.error)) {
    return "No device has this ID.";
  }
  return "Unknown: no node that responds hosts this ID. It may be on another node.";
}

export function renderLookup(deviceId, { device, reason }) {
  const distances = device?.cluster_distances.map((entry) => `${entry.cluster_id} ${entry.distance.toFixed(2)}`);
  const details = device
    ? [
        device.reason ? `${device.state} (${device.reason})` : device.state,
        device.cluster_id && `cluster ${device.cluster_id}`,
        device.serving && `version ${device.serving.version}`,
        `release ${device.release}`,
        distances.length && `distances ${distances.join(" / ")}`,
      ]
    : [`unreachable: ${reason}`];
  const source = `asked through the mesh at ${new Date().toLocaleTimeString()}`;
  setContent("selection", createElement("strong", {}, deviceId), `: ${details.filter(Boolean).join(", ")}; ${source}`);
}

export function renderSelection(device) {
  const name = createElement("strong", {}, device.device_id);
  if (device.state === "unknown") {
    return setContent("selection", name, ": unknown, since no node that responds hosts it");
  }
  if (device.state === "removed") {
    return setContent("selection", name, ": not in the fleet; it was revoked, or has not joined");
  }
  if (!device.node) return setContent("selection", name, `: ${device.state}`);
  const details = [
    device.state === "unreachable" ? "unreachable; as last known" : device.state,
    device.cluster_id && `cluster ${device.cluster_id}`,
    describeServing(device),
    device.node,
    `recently sent ${formatBytes(device.sent_bytes)} (${device.load_ratio.toFixed(1)}× the mean)`,
  ];
  setContent("selection", name, `: ${details.filter(Boolean).join(", ")}`);
}
