// Colors as 0xRRGGBB, and the map's color modes.

const CLUSTER_COLORS = [
  0x4269d0, 0xefb118, 0x3ca951, 0xa463f2, 0x6cc5b0, 0xff8ab7, 0x9c6b4e, 0x97bbf5, 0xf28e2b,
  0x17708a, 0xb5cf3b, 0x7b3294, 0x1b5e20, 0xd9b99b, 0x1a237e, 0x00bcd4, 0x827717, 0xd5b3ff,
  0xc837ab, 0x9be39b, 0x5d4037, 0xffd97a, 0x5c7f99, 0x00a383,
];
const NO_CLUSTER_COLOR = 0x8b949e;
const STATE_COLORS = {
  training: 0x6cc5b0,
  paused: 0xd7191c,
  recovering: 0xefb118,
  bootstrapping: 0x4269d0,
  insufficient_history: 0xa463f2,
  stopped: 0x24292f,
  unreachable: 0xd0d5db,
  unknown: 0xe9e2d0,
  removed: 0xffffff,
};
// These states replace the cluster's color, so that they show in the default mode.
const MARKED_STATES = ["paused", "stopped", "unreachable", "unknown"];
const LOAD_BINS = [
  { maxTenths: 10, label: "up to the mean", color: 0xc6dbef },
  { maxTenths: 20, label: "up to 2×", color: 0x6baed6 },
  { maxTenths: 50, label: "up to 5×", color: 0xefb118 },
  { maxTenths: 255, label: "over 5×", color: 0xd7191c },
];

// By identifier, the palette index of each current cluster.
const paletteIndexes = new Map();

// A cluster gets the color of its number, so that all pages agree, or the next one that is free.
function assignPaletteIndexes(clusterIds) {
  for (const id of paletteIndexes.keys()) if (!clusterIds.includes(id)) paletteIndexes.delete(id);
  const getNumber = (id) => Number(id.match(/\d*$/)[0]) || 1;
  const newIds = clusterIds.filter((id) => !paletteIndexes.has(id));
  for (const id of newIds.sort((first, second) => getNumber(first) - getNumber(second))) {
    const usedIndexes = new Set(paletteIndexes.values());
    const indexes = CLUSTER_COLORS.map((_, offset) => (getNumber(id) - 1 + offset) % CLUSTER_COLORS.length);
    paletteIndexes.set(id, indexes.find((index) => !usedIndexes.has(index)) ?? indexes[0]);
  }
}

// By snapshot: the label of each current cluster's color. With several regions, that is its
// group, which has the name of one of its clusters, or of one that has ended.
const colorLabels = new WeakMap();

export const getGroupLabel = ({ status }, { group_id }) =>
  status.regions.length > 1 && group_id ? `group ${group_id}` : null;

function getColorLabels(snapshot) {
  if (!colorLabels.has(snapshot)) {
    const getLabel = (cluster) => getGroupLabel(snapshot, cluster) ?? cluster.cluster_id;
    const labels = new Map((snapshot.fleet?.clusters ?? []).map((cluster) => [cluster.cluster_id, getLabel(cluster)]));
    assignPaletteIndexes([...new Set(labels.values())]);
    colorLabels.set(snapshot, labels);
  }
  return colorLabels.get(snapshot);
}

export function getClusterColor(snapshot, clusterId) {
  const label = getColorLabels(snapshot).get(clusterId);
  return CLUSTER_COLORS[paletteIndexes.get(label)] ?? NO_CLUSTER_COLOR;
}

const describeState = (state) => ({
  label: state,
  color: STATE_COLORS[state],
  layer: ["training", "unknown"].includes(state) ? 0 : 1,
});

// Each mode returns its legend and every device's index into it. Where devices overlap, the highest
// `layer` wins, so that a paused device or an overloaded bridge is not hidden by its neighbors.
const COLOR_MODES = {
  cluster(snapshot, { clusters, states }) {
    const labels = getColorLabels(snapshot);
    const current = [...new Set(labels.values())];
    const legend = [
      ...current.map((label) => ({ label, color: CLUSTER_COLORS[paletteIndexes.get(label)] })),
      { label: "no current cluster", color: NO_CLUSTER_COLOR },
      ...MARKED_STATES.map(describeState),
    ];
    const byCluster = snapshot.cluster_ids.map((id) =>
      labels.has(id) ? current.indexOf(labels.get(id)) : undefined,
    );
    const byState = snapshot.states.map((state) =>
      MARKED_STATES.includes(state) ? current.length + 1 + MARKED_STATES.indexOf(state) : undefined,
    );
    const indexes = clusters.map(
      (cluster, row) => byState[states[row]] ?? byCluster[cluster] ?? current.length,
    );
    return { legend, indexes };
  },
  state: (snapshot, { states }) => ({ legend: snapshot.states.map(describeState), indexes: states }),
  load: (snapshot, { loads }) => ({
    legend: LOAD_BINS.map((bin, layer) => ({ ...bin, layer })),
    indexes: loads.map((tenths) => LOAD_BINS.findIndex((bin) => tenths <= bin.maxTenths)),
  }),
};

// Removed devices get an entry that neither the map nor the legend shows.
export function computeColors(mode, snapshot, columns) {
  const { legend, indexes } = COLOR_MODES[mode](snapshot, columns);
  const removedState = snapshot.states.indexOf("removed");
  return {
    legend: [...legend, { color: 0, isHidden: true }],
    indexes: indexes.map((index, row) => (columns.states[row] === removedState ? legend.length : index)),
  };
}
