/** @import { Crowd, Tile, View } from "./api.js" */
/** @import { Camera } from "./camera.js" */
import { getSiteColor } from "./dom.js";

// A smaller tile shows only the site that mixes most of its listeners.
const MIN_STRIPED_TILE_PIXELS = 20;
const MIN_LABEL_SCALE = 5;

/** @param {number} metres */
export function formatDistance(metres) {
  return metres < 1000 ? `${metres} m` : `${Number((metres / 1000).toFixed(1))} km`;
}

/** @param {Tile} tile */
export function countListeners([, , , listenerCounts]) {
  return listenerCounts.reduce((sum, count) => sum + count, 0);
}

/** @type {(context: CanvasRenderingContext2D, camera: Camera, tile: Tile) => void} */
function drawTile(context, camera, tile) {
  const [x, y, size, listenerCounts] = tile;
  const [left, top] = camera.toScreen(x, y + size);
  const side = Math.max(size * camera.scale - 1, 1);
  const listenerCount = countListeners(tile);
  const listenersPerHectare = (1e4 * listenerCount) / size ** 2;
  context.clearRect(left - 1, top - 1, side + 2, side + 2); // Locales nest.
  context.globalAlpha = Math.min(0.2 + 0.16 * Math.log1p(listenersPerHectare), 0.8);
  if (side < MIN_STRIPED_TILE_PIXELS) {
    context.fillStyle = getSiteColor(listenerCounts.indexOf(Math.max(...listenerCounts)));
    context.fillRect(left, top, side, side);
    return;
  }
  let stripeLeft = left;
  listenerCounts.forEach((count, siteId) => {
    const stripeWidth = (side * count) / listenerCount;
    context.fillStyle = getSiteColor(siteId);
    context.fillRect(stripeLeft, top, stripeWidth, side);
    stripeLeft += stripeWidth;
  });
}

/**
 * Draws one circle for each crowd. Its area grows with `getCount(crowd)`.
 * @param {CanvasRenderingContext2D} context
 * @param {Camera} camera
 * @param {View} view
 * @param {(crowd: Crowd) => number} getCount
 */
function drawCrowds(context, camera, view, getCount) {
  const maxCount = view.crowds.reduce((maximum, [, , count]) => Math.max(maximum, count), 1);
  const unitRadius = Math.min(2.5, 18 / Math.sqrt(maxCount));
  for (const crowd of view.crowds) {
    const [x, y] = camera.toScreen(crowd[0], crowd[1]);
    const radius = unitRadius * Math.sqrt(getCount(crowd));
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
  for (const tile of view.tiles.toReversed()) drawTile(context, camera, tile);
  context.globalAlpha = 0.75;
  context.fillStyle = "#ffffff";
  drawCrowds(context, camera, view, ([, , listenerCount]) => listenerCount);
  context.globalAlpha = 1;
  context.fillStyle = "#ff3b3b";
  if (highlightsOverBudget) drawCrowds(context, camera, view, ([, , , count]) => count);
  context.fillStyle = "#ffffff";
  context.font = "11px system-ui, sans-serif";
  drawPlayerIds(context, camera, view);
  drawScaleBar(context, camera);
}
