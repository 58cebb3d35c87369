// A pannable scatter plot. It writes pixels directly: one canvas call per device is too slow.

const MAX_ZOOM = 2000;
// A search zooms in until about this many devices are in view.
const ZOOMED_DEVICE_COUNT = 200;
const MIN_SEARCH_ZOOM = 2;
const MARGIN_PIXELS = 12;
const CLICK_RADIUS_PIXELS = 12;
const DRAG_THRESHOLD_PIXELS = 4;

const toPixel = (color) => 0xff000000 | ((color & 0xff) << 16) | (color & 0xff00) | (color >> 16);
const clamp = (value, low, high) => Math.min(high, Math.max(low, value));

export class DeviceMap {
  positions = new Float32Array();
  #extent = [1, 1];
  #center = [0.5, 0.5];
  #zoom = 1;
  #colors = { legend: [], indexes: [] };
  #selectedRow = null;
  #isDrawPending = false;

  constructor(canvas, onSelect) {
    this.canvas = canvas;
    let dragPixels = 0;
    canvas.addEventListener("pointerdown", (event) => {
      dragPixels = 0;
      canvas.setPointerCapture(event.pointerId);
    });
    canvas.addEventListener("pointermove", (event) => {
      if (!event.buttons) return;
      dragPixels += Math.hypot(event.movementX, event.movementY);
      this.#center[0] -= event.movementX / this.#scale;
      this.#center[1] -= event.movementY / this.#scale;
      this.#requestDraw();
    });
    canvas.addEventListener("click", (event) => {
      const row = dragPixels < DRAG_THRESHOLD_PIXELS ? this.#findNearestRow(event) : null;
      if (row !== null) onSelect(row);
    });
    canvas.addEventListener("wheel", (event) => this.#zoomAtPointer(event), { passive: false });
    new ResizeObserver(() => this.#requestDraw()).observe(canvas);
  }

  setPositions(positions) {
    this.positions = positions;
    this.#extent = [1e-3, 1e-3];
    positions.forEach((value, index) => {
      this.#extent[index % 2] = Math.max(this.#extent[index % 2], value);
    });
    if (this.#zoom === 1) this.resetView();
  }

  setColors(colors) {
    this.#colors = colors;
    this.#requestDraw();
  }

  resetView() {
    this.#zoom = 1;
    this.#center = this.#extent.map((length) => length / 2);
    this.#requestDraw();
  }

  selectRow(row, shouldCenter) {
    this.#selectedRow = row;
    if (shouldCenter) {
      this.#center = [...this.positions.subarray(2 * row, 2 * row + 2)];
      const zoom = Math.sqrt(this.positions.length / 2 / ZOOMED_DEVICE_COUNT);
      this.#zoom = Math.max(this.#zoom, zoom, MIN_SEARCH_ZOOM);
    }
    this.#requestDraw();
  }

  // CSS pixels per unit of `positions`.
  get #scale() {
    const width = (this.canvas.clientWidth - 2 * MARGIN_PIXELS) / this.#extent[0];
    const height = (this.canvas.clientHeight - 2 * MARGIN_PIXELS) / this.#extent[1];
    return this.#zoom * Math.min(width, height);
  }

  #getPointerPosition(event) {
    return [
      this.#center[0] + (event.offsetX - this.canvas.clientWidth / 2) / this.#scale,
      this.#center[1] + (event.offsetY - this.canvas.clientHeight / 2) / this.#scale,
    ];
  }

  #zoomAtPointer(event) {
    event.preventDefault();
    const before = this.#getPointerPosition(event);
    this.#zoom = clamp(this.#zoom * Math.exp(-event.deltaY / 400), 1, MAX_ZOOM);
    const after = this.#getPointerPosition(event);
    this.#center = this.#center.map((value, axis) => value + before[axis] - after[axis]);
    this.#requestDraw();
  }

  #findNearestRow(event) {
    const [x, y] = this.#getPointerPosition(event);
    let nearestRow = null;
    let minSquaredDistance = (CLICK_RADIUS_PIXELS / this.#scale) ** 2;
    for (let row = 0; 2 * row < this.positions.length; row++) {
      if (this.#colors.legend[this.#colors.indexes[row]]?.isHidden) continue;
      const squared = (this.positions[2 * row] - x) ** 2 + (this.positions[2 * row + 1] - y) ** 2;
      if (squared < minSquaredDistance) [nearestRow, minSquaredDistance] = [row, squared];
    }
    return nearestRow;
  }

  #requestDraw() {
    if (this.#isDrawPending) return;
    this.#isDrawPending = true;
    requestAnimationFrame(() => {
      this.#isDrawPending = false;
      this.#drawFrame();
    });
  }

  #drawFrame() {
    const { canvas, positions } = this;
    canvas.width = Math.max(1, canvas.clientWidth * devicePixelRatio);
    canvas.height = Math.max(1, canvas.clientHeight * devicePixelRatio);
    const scale = this.#scale * devicePixelRatio;
    const left = canvas.width / 2 - this.#center[0] * scale;
    const top = canvas.height / 2 - this.#center[1] * scale;
    const context = canvas.getContext("2d");
    context.putImageData(this.#rasterizeDevices(scale, left, top), 0, 0);
    if (this.#selectedRow === null) return;
    const [x, y] = positions.subarray(2 * this.#selectedRow);
    context.lineWidth = 2 * devicePixelRatio;
    context.arc(left + x * scale, top + y * scale, 10 * devicePixelRatio, 0, 2 * Math.PI);
    context.stroke();
  }

  #rasterizeDevices(scale, left, top) {
    const { width, height } = this.canvas;
    const { positions } = this;
    const { legend, indexes } = this.#colors;
    const rowCount = Math.min(indexes.length, positions.length / 2);
    const spacing = scale * Math.sqrt((this.#extent[0] * this.#extent[1]) / (rowCount || 1));
    const size = Math.round(clamp(0.5 * spacing, 2, 10 * devicePixelRatio));
    const palette = Uint32Array.from(legend, (entry) => toPixel(entry.color));
    const image = new ImageData(width, height);
    const pixels = new Uint32Array(image.data.buffer);
    const layers = Uint8Array.from(legend, (entry) => entry.layer ?? 0);
    const pixelLayers = new Uint8Array(pixels.length);
    for (let row = 0; row < rowCount; row++) {
      const startX = Math.floor(left + positions[2 * row] * scale - size / 2);
      const startY = Math.floor(top + positions[2 * row + 1] * scale - size / 2);
      const endX = Math.min(width, startX + size);
      const endY = Math.min(height, startY + size);
      const index = indexes[row];
      if (legend[index].isHidden) continue;
      for (let y = Math.max(0, startY); y < endY; y++) {
        for (let x = Math.max(0, startX); x < endX; x++) {
          const offset = y * width + x;
          if (pixelLayers[offset] > layers[index]) continue;
          pixelLayers[offset] = layers[index];
          pixels[offset] = palette[index];
        }
      }
    }
    return image;
  }
}
