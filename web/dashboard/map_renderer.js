/** @import { Crowd, Tile, View } from "./api.js" */
/** @import { Camera } from "../common/camera.js" */
import { getSiteColor } from "../common/dom.js";

const MIN_SHARE_BAR_PIXELS = 20;
const PLAYER_RADIUS_PIXELS = 3;
const MIN_RADIUS_PIXELS = 0.7;
const MIN_LABEL_SCALE = 5;

/** @param {number} metres */
export function formatDistance(metres) {
  return metres < 1000 ? `${metres} m` : `${Number((metres / 1000).toFixed(1))} km`;
}

/** @param {Tile} tile */
export function countListeners([, , , listenerCounts]) {
  return listenerCounts.reduce((sum, count) => sum + count, 0);
}

/**
 * Tints a tile for the site that mixes most of its listeners, above a bar of all sites' shares.
 * @type {(context: CanvasRenderingContext2D, camera: Camera, tile: Tile) => void}
 */
function drawTile(context, camera, tile) {
  const [x, y, size, listenerCounts] = tile;
  const [left, top] = camera.toScreen(x, y + size);
  const side = Math.max(size * camera.scale - 2, 1);
  context.clearRect(left - 2, top - 2, side + 4, side + 4); // Locales nest.
  context.globalAlpha = 0.17;
  context.fillStyle = getSiteColor(listenerCounts.indexOf(Math.max(...listenerCounts)));
  context.fillRect(left, top, side, side);
  if (side < MIN_SHARE_BAR_PIXELS) return;

  const height = Math.min(side / 14, 6);
  const pixelsPerListener = side / countListeners(tile);
  let segmentLeft = left;
  context.globalAlpha = 0.6;
  listenerCounts.forEach((count, siteId) => {
    context.fillStyle = getSiteColor(siteId);
    context.fillRect(segmentLeft, top + side - height, count * pixelsPerListener, height);
    segmentLeft += count * pixelsPerListener;
  });
}

/**
 * Draws one circle for each crowd, with an area that is proportional to a count.
 * @param {CanvasRenderingContext2D} context
 * @param {Camera} camera
 * @param {View} view
 * @param {(crowd: Crowd) => [count: number, color: string]} getStyle
 */
function drawCrowds(context, camera, view, getStyle) {
  const maxCount = view.crowds.reduce((maximum, [, , count]) => Math.max(maximum, count), 1);
  const maxRadius = 0.7 * view.cell_size * camera.scale;
  const unitRadius = Math.min(PLAYER_RADIUS_PIXELS, maxRadius / Math.sqrt(maxCount));
  for (const crowd of view.crowds) {
    const [count, color] = getStyle(crowd);
    if (count === 0) continue;
    const [x, y] = camera.toScreen(crowd[0], crowd[1]);
    const radius = Math.max(unitRadius * Math.sqrt(count), MIN_RADIUS_PIXELS);
    context.fillStyle = color;
    context.beginPath();
    context.arc(x, y, radius, 0, 2 * Math.PI);
    context.fill();
  }
}

/** @type {(context: CanvasRenderingContext2D, camera: Camera, view: View) => void} */
function drawPlayerIds(context, camera, view) {
  if (camera.scale < MIN_LABEL_SCALE || view.crowds.length > 200) return;
  for (const [worldX, worldY, count, , playerId] of view.crowds) {
    const [x, y] = camera.toScreen(worldX, worldY);
    context.fillText(count === 1 ? playerId : `${playerId} +${count - 1}`, x + 7, y + 4);
  }
}

/** @type {(context: CanvasRenderingContext2D, camera: Camera) => void} */
function drawScaleBar(context, camera) {
  const metres = 10 ** Math.floor(Math.log10(250 / camera.scale));
  const width = metres * camera.scale;
  context.clearRect(0, camera.height - 22, width + 76, 22);
  context.fillRect(10, camera.height - 12, width, 2);
  context.fillText(formatDistance(metres), width + 18, camera.height - 7);
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Camera} camera
 * @param {View} view Its tiles are ordered from the smallest to the largest.
 * @param {{highlightsOverBudget: boolean}} options
 */
export function drawView(context, camera, view, { highlightsOverBudget }) {
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, camera.width, camera.height);
  for (const tile of [...view.tiles].reverse()) drawTile(context, camera, tile);
  context.globalAlpha = highlightsOverBudget ? 0.25 : 0.9;
  drawCrowds(context, camera, view, ([, , count, , , siteId]) => [count, getSiteColor(siteId)]);
  context.globalAlpha = 1;
  if (highlightsOverBudget)
    drawCrowds(context, camera, view, ([, , , count]) => [count, "#ff3b3b"]);
  context.fillStyle = "#ffffff";
  context.font = "11px system-ui, sans-serif";
  drawPlayerIds(context, camera, view);
  drawScaleBar(context, camera);
}
