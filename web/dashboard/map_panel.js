/** @import { Site, Tile, View } from "./api.js" */
import { fetchJson } from "../common/http.js";
import { Camera } from "../common/camera.js";
import { createElement, createSiteLabel, formatCount, getElement } from "../common/dom.js";
import { countListeners, drawView, formatDistance } from "./map_renderer.js";

const PAN_STEP_PIXELS = 60;

/** The locale map, with pan, zoom and a tooltip. */
export class MapPanel {
  /** @type {Site[]} */
  sites = [];

  #canvas = /** @type {HTMLCanvasElement} */ (getElement("#map"));
  #context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
  #instanceInput = /** @type {HTMLInputElement} */ (getElement("#instance"));
  #highlightInput = /** @type {HTMLInputElement} */ (getElement("#highlight"));
  #tooltip = getElement("#tooltip");
  #camera = new Camera();
  /** @type {View} */
  #view = { cell_size: 1, tiles: [], crowds: [] };
  #instance = 0;
  #needsFit = true;
  #followsCenter = false; // The tooltip describes the centre, and not the pointer's position.
  #isDrawScheduled = false;
  #requestRefresh;

  /** @param {() => void} requestRefresh Called when the visible part of the world changes. */
  constructor(requestRefresh) {
    this.#requestRefresh = requestRefresh;
    new ResizeObserver(() => this.#resizeCanvas()).observe(this.#canvas);
    this.#addPointerHandlers();
    this.#addKeyboardHandlers();
    this.#addControlHandlers();
  }

  async refreshView() {
    const [minX, minY, maxX, maxY] = this.#camera.getBounds();
    const instance = this.#instance;
    this.#view = await fetchJson(
      `v1/view?instance=${instance}&min_x=${minX}&min_y=${minY}&max_x=${maxX}&max_y=${maxY}`,
    );
    if (this.#needsFit && instance === this.#instance) this.#fitInstance();
    const listenerCount = this.#view.crowds.reduce((sum, [, , count]) => sum + count, 0);
    const cellSize = formatDistance(this.#view.cell_size);
    this.#canvas.ariaLabel = `Map of ${formatCount(listenerCount)} listeners in cells of ${cellSize}`;
    if (this.#followsCenter) this.#showCenterTooltip();
    this.#scheduleDraw();
  }

  #addPointerHandlers() {
    const canvas = this.#canvas;
    canvas.onpointerdown = (event) => canvas.setPointerCapture(event.pointerId);
    canvas.onpointerleave = () => (this.#tooltip.hidden = true);
    canvas.ondblclick = (event) => this.#zoomCamera(2, event.offsetX, event.offsetY);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.#zoomCamera(Math.exp(-event.deltaY / 300), event.offsetX, event.offsetY);
    };
    canvas.onpointermove = (event) => {
      this.#followsCenter = false;
      if (canvas.hasPointerCapture(event.pointerId)) {
        this.#camera.panByPixels(event.movementX, event.movementY);
        this.#handleCameraChange();
      }
      this.#showTooltip(...this.#camera.toWorld(event.offsetX, event.offsetY));
    };
  }

  #addKeyboardHandlers() {
    /** @type {(x: number, y: number) => () => void} */
    const makePanAction = (x, y) => () =>
      this.#camera.panByPixels(x * PAN_STEP_PIXELS, y * PAN_STEP_PIXELS);
    /** @type {Record<string, () => void>} */
    const actions = {
      ArrowLeft: makePanAction(1, 0),
      ArrowRight: makePanAction(-1, 0),
      ArrowUp: makePanAction(0, 1),
      ArrowDown: makePanAction(0, -1),
      "+": () => this.#zoomCamera(2),
      "=": () => this.#zoomCamera(2),
      "-": () => this.#zoomCamera(0.5),
      Home: () => this.#fitInstance(),
      n: () => this.#centerNextTile(),
      N: () => this.#centerNextTile(),
    };
    this.#canvas.onkeydown = (event) => {
      if (!Object.hasOwn(actions, event.key) || event.ctrlKey || event.metaKey || event.altKey)
        return;
      event.preventDefault();
      actions[event.key]();
      this.#handleCameraChange();
      this.#showCenterTooltip();
    };
    this.#canvas.onfocus = () => {
      if (this.#canvas.matches(":focus-visible")) this.#showCenterTooltip();
    };
    this.#canvas.onblur = () => {
      this.#followsCenter = false;
      this.#tooltip.hidden = true;
    };
  }

  #centerNextTile() {
    const { tiles } = this.#view;
    const tile = this.#findTile(this.#camera.centerX, this.#camera.centerY);
    const next = tiles.at(((tile ? tiles.indexOf(tile) : -1) + 1) % tiles.length);
    if (!next) return;
    const [x, y, size] = next;
    this.#camera.centerX = x + size / 2;
    this.#camera.centerY = y + size / 2;
  }

  #showCenterTooltip() {
    this.#followsCenter = true;
    this.#showTooltip(this.#camera.centerX, this.#camera.centerY);
  }

  #addControlHandlers() {
    getElement("#zoom-in").onclick = () => this.#zoomCamera(2);
    getElement("#zoom-out").onclick = () => this.#zoomCamera(0.5);
    getElement("#fit").onclick = () => this.#fitInstance();
    this.#highlightInput.onchange = () => this.#scheduleDraw();
    this.#instanceInput.onchange = () => {
      if (!this.#instanceInput.reportValidity()) return;
      this.#instance = this.#instanceInput.valueAsNumber;
      this.#needsFit = true;
      this.#requestRefresh();
    };
  }

  #resizeCanvas() {
    this.#camera.matchCanvas(this.#canvas);
    this.#handleCameraChange();
  }

  #fitInstance() {
    if (!this.#view.instance_bounds || this.#camera.width <= 1) return;
    this.#needsFit = false;
    this.#camera.fitBounds(this.#view.instance_bounds);
    this.#handleCameraChange();
  }

  /** @param {number} factor */
  #zoomCamera(factor, x = this.#camera.width / 2, y = this.#camera.height / 2) {
    this.#camera.zoomAtPixel(x, y, factor);
    this.#handleCameraChange();
  }

  #handleCameraChange() {
    this.#scheduleDraw();
    this.#requestRefresh();
  }

  #scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      drawView(this.#context, this.#camera, this.#view, {
        highlightsOverBudget: this.#highlightInput.checked,
      });
    });
  }

  /** @type {(x: number, y: number) => Tile | undefined} */
  #findTile(x, y) {
    return this.#view.tiles.find(
      ([minX, minY, size]) => x >= minX && x < minX + size && y >= minY && y < minY + size,
    );
  }

  /** @type {(x: number, y: number) => void} */
  #showTooltip(x, y) {
    const tile = this.#findTile(x, y);
    this.#tooltip.hidden = !tile;
    if (!tile) return;
    const [minX, minY, size, listenerCounts, owners] = tile;
    const kind = owners.length > 0 ? "Locale" : "Cell";
    const siteLines = this.sites
      .filter((site) => listenerCounts[site.id] > 0)
      .map((site) =>
        createElement("p", {}, createSiteLabel(site), `: ${formatCount(listenerCounts[site.id])}`),
      );
    this.#tooltip.replaceChildren(
      createElement("strong", {}, `${kind} of ${formatDistance(size)} at ${minX}, ${minY}`),
      createElement("p", {}, `Listeners in view: ${formatCount(countListeners(tile))}`),
      ...siteLines,
      owners.length > 0 ? `Mixers: ${owners.join(", ")}` : "",
    );
  }
}
