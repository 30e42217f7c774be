/** @typedef {[minX: number, minY: number, maxX: number, maxY: number]} Bounds */

const MAX_COORDINATE = 1e6;
const MIN_SCALE = 2e-4;
const MAX_SCALE = 40;
const FIT_MARGIN_METRES = 200;

/** @type {(value: number, minimum: number, maximum: number) => number} */
const clampValue = (value, minimum, maximum) => Math.min(Math.max(value, minimum), maximum);
/** @type {(value: number) => number} */
const clampCoordinate = (value) => clampValue(value, -MAX_COORDINATE, MAX_COORDINATE);

/** Maps world metres, with y up, to CSS pixels, with y down. */
export class Camera {
  centerX = 0;
  centerY = 0;
  scale = 1; // Pixels per metre.
  width = 1;
  height = 1;

  /** Adopts the displayed size of `canvas`, for its bitmap too. @param {HTMLCanvasElement} canvas */
  matchCanvas(canvas) {
    this.width = canvas.clientWidth;
    this.height = canvas.clientHeight;
    canvas.width = this.width * devicePixelRatio;
    canvas.height = this.height * devicePixelRatio;
  }

  /** @type {(x: number, y: number) => [number, number]} */
  toScreen(x, y) {
    return [
      this.width / 2 + (x - this.centerX) * this.scale,
      this.height / 2 - (y - this.centerY) * this.scale,
    ];
  }

  /** @type {(x: number, y: number) => [number, number]} */
  toWorld(x, y) {
    return [
      this.centerX + (x - this.width / 2) / this.scale,
      this.centerY - (y - this.height / 2) / this.scale,
    ];
  }

  /** Returns the visible part of the world, in whole metres. */
  getBounds() {
    const minimum = this.toWorld(0, this.height).map(Math.floor);
    const maximum = this.toWorld(this.width, 0).map(Math.ceil);
    return /** @type {Bounds} */ ([...minimum, ...maximum].map(clampCoordinate));
  }

  /** @param {Bounds} bounds */
  fitBounds([minX, minY, maxX, maxY]) {
    this.centerX = (minX + maxX) / 2;
    this.centerY = (minY + maxY) / 2;
    this.scale =
      0.92 *
      Math.min(
        this.width / (maxX - minX + FIT_MARGIN_METRES),
        this.height / (maxY - minY + FIT_MARGIN_METRES),
      );
  }

  /** @type {(deltaX: number, deltaY: number) => void} */
  panByPixels(deltaX, deltaY) {
    this.centerX = clampCoordinate(this.centerX - deltaX / this.scale);
    this.centerY = clampCoordinate(this.centerY + deltaY / this.scale);
  }

  /** @type {(x: number, y: number, factor: number) => void} */
  zoomAtPixel(x, y, factor) {
    const anchor = this.toWorld(x, y);
    this.scale = clampValue(this.scale * factor, MIN_SCALE, MAX_SCALE);
    const [anchorX, anchorY] = this.toScreen(...anchor);
    this.panByPixels(x - anchorX, y - anchorY);
  }
}
