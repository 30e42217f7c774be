// The parts of docs/openapi.json that the dashboard reads.

/**
 * @typedef {{id: number, site: string, health: string, listener_count: number, capacity: number,
 *   utilization: number, failover_count: number}} Mixer
 * @typedef {{epoch: number, leader: number, store_error: string, policy: string,
 *   listener_count: number, solve_p99_ms: number, mixers: Mixer[]}} Status
 * @typedef {{id: number, name: string}} Site
 * @typedef {{locale_count: number, sites: Site[]}} LocaleMap
 * @typedef {{sample_count: number, median_ms: number, p99_ms: number, physics_percent: number,
 *   placement_percent: number}} DelaySummary
 * @typedef {DelaySummary & {speaker_city: string, listener_city: string, share_percent: number}}
 *   CityPair
 * @typedef {{budget_ms: number, total: DelaySummary, city_pairs: CityPair[]}} Delays
 * @typedef {[x: number, y: number, size: number, listenerCounts: number[], owners: number[]]} Tile
 * @typedef {[x: number, y: number, listenerCount: number, overBudgetCount: number,
 *   playerId: string, siteId: number]} Crowd
 * @typedef {[minX: number, minY: number, maxX: number, maxY: number]} Bounds
 * @typedef {{cell_size: number, instance_bounds?: Bounds, tiles: Tile[], crowds: Crowd[]}} View
 */

const TOKEN_KEY = "localemix.token";
const REQUEST_TIMEOUT_MS = 7000;

export class AuthenticationError extends Error {}

/** Keeps `token` until the tab is closed. @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function fetchJson(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) throw new AuthenticationError();
  if (/[^!-~]/.test(token)) throw new AuthenticationError("The token has an invalid character.");
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) throw new AuthenticationError("The controller refused the token.");
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}
