// A small line chart whose axes are labeled at their ends.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const [WIDTH, HEIGHT] = [150, 50];
const PLOT = { left: 40, right: 148, top: 4, bottom: 36 };

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS(SVG_NAMESPACE, tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

const interpolate = (value, [low, high], start, end) =>
  start + ((end - start) * (value - low)) / (high - low || 1);

// Each series is an array of [x, y]. `x` and `y` have a `range` and a `format` for its two ends.
export function createChart(series, x, y, title) {
  const { left, right, top, bottom } = PLOT;
  const createLine = (points, className) =>
    createShape("polyline", { points: points.join(" "), class: className });
  const createLabel = (axis, end, labelX, labelY, anchor) =>
    createShape("text", { x: labelX, y: labelY, "text-anchor": anchor }, axis.format(axis.range[end]));
  const scalePoint = (point) => [
    interpolate(point[0], x.range, left, right),
    interpolate(point[1], y.range, bottom, top),
  ];
  return createShape(
    "svg",
    { width: WIDTH, height: HEIGHT, role: "img" },
    createShape("title", {}, title),
    createLine([[left, top], [left, bottom], [right, bottom]], "axes"),
    ...series.map((points, index) => createLine(points.map(scalePoint), `series-${index}`)),
    createLabel(y, 1, left - 3, top + 5, "end"),
    createLabel(y, 0, left - 3, bottom, "end"),
    createLabel(x, 0, left, HEIGHT - 3, "start"),
    createLabel(x, 1, right, HEIGHT - 3, "end"),
  );
}
