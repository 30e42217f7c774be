/** @import { ChannelEvent, ClientEvent, Site, Snapshot } from "./bridge.js" */
import {
  createElement,
  createRow,
  createSiteLabel,
  getElement,
  prependLogEntry,
  renderFigures,
} from "../common/dom.js";
import {
  ChannelEventType,
  describeEvent,
  describeRadioEvent,
  EventType,
  STATE_NAMES,
} from "./event_text.js";

// Notices of missing speech that follow each other this closely share an entry.
const MERGE_WINDOW_MS = 3000;
const OMISSION_TYPES = [
  EventType.REFUSED_FOR_LOAD,
  EventType.LATE,
  EventType.STALE_POSITION,
  EventType.INCOMPLETE,
];

/** What the client library has reported since the visitor joined, and the panels that show it. */
export class Visit {
  /** @type {Snapshot | undefined} */
  snapshot;
  /** @type {Map<string, ClientEvent>} The latest level of each audible player. */
  speakers = new Map();
  /** @type {Map<string, ChannelEvent>} The start of each voice on the radio. */
  #radioSpeakers = new Map();
  /** @type {Snapshot | undefined} The first snapshot with the current mixer. */
  #mixerSnapshot;
  /** @type {number | undefined} When the visitor killed the site of the current mixer. */
  #killTime;
  /** @type {{entry: HTMLElement, count: number, longestMs: number, time: number} | undefined} */
  #omissions;
  #sites;

  /** @param {Site[]} sites */
  constructor(sites) {
    this.#sites = sites;
  }

  /** @type {(snapshot: Snapshot, position: {x: number, y: number}) => void} */
  applySnapshot(snapshot, position) {
    this.snapshot = snapshot;
    for (const event of snapshot.events) {
      if (event.type === EventType.SPEAKER_LEVEL) this.speakers.set(event.player_id, event);
      else if (event.type === EventType.SPEAKER_STOPPED) this.speakers.delete(event.player_id);
      else this.#logNotice(snapshot, event);
    }
    for (const event of snapshot.channel_events) this.#applyRadioEvent(event);
    this.#logMixerChange(snapshot);
    this.#renderSummary(snapshot);
    this.#renderSpeakers(snapshot, position);
  }

  /** @param {number} siteId */
  recordKill(siteId) {
    if (siteId === this.#mixerSnapshot?.site) this.#killTime = performance.now();
  }

  /** Removes everything that describes the present. The list of events stays. */
  clearPanels() {
    for (const selector of ["#summary", "#speakers tbody", "#failover"]) {
      getElement(selector).replaceChildren();
    }
  }

  /** @param {ChannelEvent} event */
  #applyRadioEvent(event) {
    if (event.type === ChannelEventType.SPEAKER_STARTED)
      this.#radioSpeakers.set(event.player_id, event);
    else if (event.type === ChannelEventType.SPEAKER_STOPPED)
      this.#radioSpeakers.delete(event.player_id);
    else prependLogEntry(getElement("#events ol"), describeRadioEvent(event));
  }

  /** @type {(snapshot: Snapshot, event: ClientEvent) => void} */
  #logNotice({ avatars }, event) {
    const name = avatars.find((avatar) => avatar.player_id === event.player_id)?.name;
    const isOmission = OMISSION_TYPES.includes(event.type);
    if (isOmission && this.#mergeOmission(event)) return;
    const entry = prependLogEntry(getElement("#events ol"), describeEvent(event, name));
    if (isOmission)
      this.#omissions = { entry, count: 1, longestMs: event.duration_ms, time: performance.now() };
  }

  /** Returns false if no recent entry can take `event`. @param {ClientEvent} event */
  #mergeOmission(event) {
    const omissions = this.#omissions;
    if (!omissions || performance.now() > omissions.time + MERGE_WINDOW_MS) return false;
    omissions.time = performance.now();
    omissions.longestMs = Math.max(omissions.longestMs, event.duration_ms);
    omissions.entry.lastChild?.replaceWith(
      `Voices may have been missing: ${++omissions.count} notices, ` +
        `the longest for ${Math.round(omissions.longestMs)} ms`,
    );
    return true;
  }

  /** @param {Snapshot} snapshot */
  #logMixerChange(snapshot) {
    const previous = this.#mixerSnapshot;
    if (snapshot.mixer_id === 0) getElement("#failover").replaceChildren();
    if (snapshot.mixer_id === 0 || snapshot.mixer_id === previous?.mixer_id) return;
    this.#mixerSnapshot = snapshot;
    const isFailover = previous && snapshot.failover_count > previous.failover_count;
    const siteName = this.#getSite(snapshot.site).name;
    const gap = this.#killTime ? `, gap ${Math.round(performance.now() - this.#killTime)} ms` : "";
    this.#killTime = undefined;
    const text = isFailover
      ? `Failover to ${siteName}${gap}`
      : `${siteName} now mixes what you hear`;
    prependLogEntry(getElement("#events ol"), text);
    if (!isFailover) return;
    const time = createElement("time", {}, new Date().toLocaleTimeString());
    getElement("#failover").replaceChildren(time, createElement("span", {}, text));
  }

  /** @param {Snapshot} snapshot */
  #renderSummary(snapshot) {
    const hasMixer = snapshot.mixer_id !== 0;
    renderFigures({
      State: STATE_NAMES[snapshot.state],
      Site: hasMixer ? this.#getSite(snapshot.site).name : "–",
      Mixer: hasMixer ? String(snapshot.mixer_id) : "–",
      "Planned moves": String(snapshot.handover_count),
      Failovers: String(snapshot.failover_count),
      "Round trip": hasMixer ? `${snapshot.round_trip_ms.toFixed(1)} ms` : "–",
    });
  }

  /** @type {(snapshot: Snapshot, position: {x: number, y: number}) => void} */
  #renderSpeakers({ avatars }, { x, y }) {
    const entries = [...[...this.speakers].sort(), ...this.#radioSpeakers];
    const rows = entries.map(([playerId, { delay_ms }], index) => {
      const avatar = avatars.find(({ player_id }) => player_id === playerId);
      return createRow(
        `${avatar?.name ?? playerId}${index < this.speakers.size ? "" : " (radio)"}`,
        avatar && avatar.site !== null ? createSiteLabel(this.#getSite(avatar.site)) : "",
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
