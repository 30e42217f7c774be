// The parts of docs/openapi.json that the dashboard reads.

/** @import { Bounds } from "../common/camera.js" */

/**
 * @typedef {{id: number, site: string, health: string, listener_count: number, capacity: number,
 *   utilization: number, failover_count: number}} Mixer
 * @typedef {{epoch: number, leader: number, store_error: string, policy: string,
 *   is_warming_up: boolean, listener_count: number, solve_p99_ms: number, mixers: Mixer[]}} Status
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
 * @typedef {{cell_size: number, instance_bounds?: Bounds, tiles: Tile[], crowds: Crowd[]}} View
 */

export {};
