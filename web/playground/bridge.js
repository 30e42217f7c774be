// The messages of src/playground/visitor_bridge.h.

/**
 * @typedef {{id: number, name: string, is_running: boolean, is_ready: boolean, is_needed: boolean}}
 *   Site
 * @typedef {{hearing_range: number, sites: Site[]}} Cluster
 * @typedef {{x: number, y: number, yaw: number}} Pose
 * @typedef {Pose & {velocity_x: number, velocity_y: number, is_talking: boolean}} Input
 * @typedef {{voice_range?: number, ear_offset_x: number, ear_offset_y: number, is_loud: boolean,
 *   is_spectator: boolean, has_radio: boolean, muffled_player_ids: string[]}} VoiceInput
 * @typedef {Pose & {player_id: string, name: string, site: number | null}} Avatar
 * @typedef {{type: number, player_id: string, level_db: number, delay_ms: number,
 *   duration_ms: number, state: number, text: string}} ClientEvent
 * @typedef {{type: number, player_id: string, delay_ms: number, duration_ms: number}} ChannelEvent
 * @typedef {{state: number, mixer_id: number, site: number, round_trip_ms: number,
 *   handover_count: number, failover_count: number, avatars: Avatar[],
 *   events: ClientEvent[], channel_events: ChannelEvent[]}} Snapshot
 */
import { getToken } from "../common/http.js";

// About one second of messages. Further ones are dropped while the bridge stalls.
const MAX_PENDING_COUNT = 128;

/** The WebSocket to one client of the library, which answers each message with one reply. */
export class Bridge {
  #socket;
  #pendingCount = 0;

  /**
   * @param {number} siteId
   * @param {{handleMix: (samples: ArrayBuffer) => void,
   *   handleSnapshot: (snapshot: Snapshot) => void, handleError: (error: Error) => void}} handlers
   */
  constructor(siteId, { handleMix, handleSnapshot, handleError }) {
    const query = new URLSearchParams({ access_token: getToken() });
    this.#socket = new WebSocket(`ws://${location.host}/v1/sites/${siteId}/voice?${query}`);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onmessage = ({ data }) => {
      this.#pendingCount--;
      if (typeof data === "string") handleSnapshot(JSON.parse(data));
      else handleMix(data);
    };
    this.#socket.onclose = ({ reason }) =>
      handleError(new Error(`Disconnected: ${reason || "`localemix playground` is unreachable"}`));
  }

  /** @param {(Input & VoiceInput) | ArrayBuffer} message An input, or microphone samples. */
  sendMessage(message) {
    if (this.#socket.readyState !== WebSocket.OPEN) return;
    if (this.#pendingCount >= MAX_PENDING_COUNT) return;
    this.#pendingCount++;
    this.#socket.send(message instanceof ArrayBuffer ? message : JSON.stringify(message));
  }

  close() {
    this.#socket.onclose = null;
    this.#socket.close();
  }
}
