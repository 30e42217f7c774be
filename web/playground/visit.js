/** @import { ClientEvent, Site, Snapshot } from "./bridge.js" */
import {
  createRow,
  createSiteLabel,
  getElement,
  prependLogEntry,
  renderFigures,
} from "../common/dom.js";

// Constants of localemix.h.
const STATE_NAMES = ["Connecting", "Connected", "Reconnecting", "Disconnected"];
const EVENT_SPEAKER_LEVEL = 1;
const EVENT_SPEAKER_STOPPED = 2;

/** What the client library has reported since the visitor joined, and the panels that show it. */
export class Visit {
  /** @type {Snapshot | undefined} */
  snapshot;
  /** @type {Map<string, ClientEvent>} The latest level of each audible player. */
  speakers = new Map();
  /** @type {Snapshot | undefined} The first snapshot with the current mixer. */
  #mixerSnapshot;
  #sites;

  /** @param {Site[]} sites */
  constructor(sites) {
    this.#sites = sites;
  }

  /** @type {(snapshot: Snapshot, position: {x: number, y: number}) => void} */
  applySnapshot(snapshot, position) {
    this.snapshot = snapshot;
    for (const event of snapshot.events) {
      if (event.type === EVENT_SPEAKER_LEVEL) this.speakers.set(event.player_id, event);
      else if (event.type === EVENT_SPEAKER_STOPPED) this.speakers.delete(event.player_id);
      else this.#logNotice(snapshot, event);
    }
    this.#logMixerChange(snapshot);
    this.#renderSummary(snapshot);
    this.#renderSpeakers(snapshot, position);
  }

  /** @type {(snapshot: Snapshot, event: ClientEvent) => void} */
  #logNotice({ avatars }, { player_id, text }) {
    const name = avatars.find((avatar) => avatar.player_id === player_id)?.name;
    const line = text.replace(`player_id=${player_id}`, (field) => name ?? field);
    prependLogEntry(getElement("#events ol"), line);
  }

  /** @param {Snapshot} snapshot */
  #logMixerChange(snapshot) {
    const previous = this.#mixerSnapshot;
    if (snapshot.mixer_id === 0 || snapshot.mixer_id === previous?.mixer_id) return;
    this.#mixerSnapshot = snapshot;
    const isFailover = previous && snapshot.failover_count > previous.failover_count;
    const mixer = `mixer ${snapshot.mixer_id} in ${this.#getSite(snapshot.site).name}`;
    prependLogEntry(getElement("#events ol"), `${isFailover ? "Failover to" : "Using"} ${mixer}`);
  }

  /** @param {Snapshot} snapshot */
  #renderSummary(snapshot) {
    const hasMixer = snapshot.mixer_id !== 0;
    renderFigures({
      State: STATE_NAMES[snapshot.state],
      Site: hasMixer ? this.#getSite(snapshot.site).name : "–",
      Mixer: hasMixer ? String(snapshot.mixer_id) : "–",
      Handovers: String(snapshot.handover_count),
      Failovers: String(snapshot.failover_count),
      "Round trip": `${snapshot.round_trip_ms.toFixed(1)} ms`,
    });
  }

  /** @type {(snapshot: Snapshot, position: {x: number, y: number}) => void} */
  #renderSpeakers({ avatars }, { x, y }) {
    const rows = [...this.speakers].sort().map(([playerId, { delay_ms }]) => {
      const avatar = avatars.find(({ player_id }) => player_id === playerId);
      return createRow(
        avatar?.name ?? playerId,
        avatar ? createSiteLabel(this.#getSite(avatar.site)) : "",
        avatar ? `${Math.hypot(avatar.x - x, avatar.y - y).toFixed(0)} m` : "",
        `${delay_ms.toFixed(0)} ms`,
      );
    });
    getElement("#speakers tbody").replaceChildren(...rows);
  }

  /** The bridge does not know the name of a site from `admin site add`. @param {number} id */
  #getSite(id) {
    return this.#sites[id] ?? { id, name: `site ${id}` };
  }
}
