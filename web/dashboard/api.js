// The parts of docs/openapi.json that the dashboard reads.

/** @import { Bounds } from "../common/camera.js" */

/**
 * @typedef {{id: number, site: string, health: string, listener_count: number, capacity: number,
 *   utilization: number}} Mixer
 * @typedef {{epoch: number, leader: number, store_error: string, policy: string,
 *   is_warming_up: boolean, listener_count: number, solve_p99_ms: number, mixers: Mixer[]}} Status
 * @typedef {{id: number, name: string}} Site
 * @typedef {{locale_count: number, sites: Site[]}} LocaleMap
 * @typedef {{sample_count: number, median_ms: number, p99_ms: number, physics_percent: number,
 *   placement_percent: number}} DelaySummary
 * @typedef {DelaySummary & {speaker_city: string, listener_city: string, share_percent: number}}
 *   CityPair
 * @typedef {{listener_count: number, pair_miss_percent: number, overhead_percent: number,
 *   full_site_percent: number, conflict_percent: number, physics_percent: number}} Quality
 * @typedef {{budget_ms: number, measured: Quality, city_pairs: CityPair[]}} Delays
 * @typedef {{site: string, headroom: number, refused_count: number,
 *   recommended_mixer_count: number}} SiteCapacity
 * @typedef {{time: string, failed_site: string, listener_count: number}} Failover
 * @typedef {{time: string, mixer: number, site: string, round_trip_ms: number,
 *   speech_seconds: number, mean_delay_ms: number, max_delay_ms: number, mix_loss_percent: number,
 *   frame_loss_percent: number, glitch_count: number, refused_join_count: number,
 *   notices: Record<string, number>,
 *   failover?: {failed_mixer: number, failed_site: string, max_gap_ms: number}}} PlayerMinute
 * @typedef {{player_id: string, is_muted: boolean, is_banned: boolean, kicked_at_ms: number,
 *   connection?: {mixer: number, site: string, nearest_site: string}, history: PlayerMinute[],
 *   unreachable_mixers?: {site: string}[]}} PlayerHistory
 * @typedef {[x: number, y: number, size: number, listenerCounts: number[], owners: number[]]} Tile
 * @typedef {[x: number, y: number, listenerCount: number, overBudgetCount: number,
 *   playerId: string, siteId: number]} Crowd
 * @typedef {{cell_size: number, instance_bounds?: Bounds, tiles: Tile[], crowds: Crowd[]}} View
 */

export {};
