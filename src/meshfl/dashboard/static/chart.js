// Line charts whose axes are labeled at their ends.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS(SVG_NAMESPACE, tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

const interpolate = (value, [low, high], start, end) =>
  start + ((end - start) * (value - low)) / (high - low || 1);

// Each line is a class name and an array of [x, y]. `x` and `y` have a `range`, and a `format` for
// its two ends.
function createPlot(lines, x, y, title, { width, height, left }) {
  const [right, top, bottom] = [width - 2, 4, height - 14];
  const createLine = (className, points) =>
    createShape("polyline", { points: points.join(" "), class: className });
  const createLabel = (axis, end, labelX, labelY, anchor) =>
    createShape("text", { x: labelX, y: labelY, "text-anchor": anchor }, axis.format(axis.range[end]));
  const scalePoint = (point) => [
    interpolate(point[0], x.range, left, right),
    interpolate(point[1], y.range, bottom, top),
  ];
  return createShape(
    "svg",
    { width, height, viewBox: `0 0 ${width} ${height}`, role: "img" },
    createShape("title", {}, title),
    createLine("axes", [[left, top], [left, bottom], [right, bottom]]),
    ...lines.map(([className, points]) => createLine(className, points.map(scalePoint))),
    createLabel(y, 1, left - 3, top + 5, "end"),
    createLabel(y, 0, left - 3, bottom, "end"),
    createLabel(x, 0, left, height - 3, "start"),
    createLabel(x, 1, right, height - 3, "end"),
  );
}

// Each series is an array of [x, y].
export function createChart(series, x, y, title, width = 150) {
  const lines = series.map((points, index) => [`series-${index}`, points]);
  return createPlot(lines, x, y, title, { width, height: 50, left: 40 });
}

// Each level is a y and a class name.
export function createForecastChart([expected, lower, upper], levels, x, y) {
  const createLevel = ([level, className]) => [className, x.range.map((end) => [end, level])];
  const lines = [
    createLevel([0, "axes"]),
    ["interval", [...lower, ...upper.toReversed()]],
    ["load", expected],
    ...levels.map(createLevel),
  ];
  return createPlot(lines, x, y, "The device's forecast", { width: 560, height: 170, left: 60 });
}
