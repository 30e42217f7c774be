/** @import { Failover, Mixer, Status } from "./api.js" */
import { createBar, createLogEntry, formatCount, getElement } from "../common/dom.js";

const STATE_KEY = "localemix.events";
const MAX_EVENT_COUNT = 100;
const TIMELINE_LENGTH = 120;
const TIMELINE_STEP_MS = 30_000;

/** @typedef {{time: number, text: string}} LogEvent The time is in Unix milliseconds. */

/**
 * Lists the failovers that the controller has recorded, and the outages and changes of health that
 * successive statuses show. The tab keeps those through a reload.
 */
export class FailoverPanel {
  /** @type {{events: LogEvent[], leader?: number, healths?: Record<number, string>}} */
  #state = JSON.parse(sessionStorage.getItem(STATE_KEY) ?? '{"events": []}');
  /** @type {Failover[]} */
  #failovers = [];
  /** @type {number | undefined} */
  #outageStartTime;

  /** @type {(status: Status, failovers: Failover[]) => void} */
  addStatus(status, failovers) {
    if (this.#outageStartTime !== undefined) {
      const seconds = Math.ceil((performance.now() - this.#outageStartTime) / 1000);
      this.#addEvent(`The status is back after ${seconds} s`);
      this.#outageStartTime = undefined;
    }
    if (status.leader !== (this.#state.leader ??= status.leader)) {
      this.#addEvent(`Controller ${status.leader} replaced ${this.#state.leader} as the leader`);
      this.#state.leader = status.leader;
    }
    this.#logHealthChanges(status.mixers);
    this.#failovers = failovers;
    this.#storeAndRender();
  }

  /** @param {Error} error Why no status arrived. */
  addFailure(error) {
    if (this.#state.leader === undefined || this.#outageStartTime !== undefined) return;
    this.#outageStartTime = performance.now();
    this.#addEvent(`No status: ${error.message}`);
    this.#storeAndRender();
  }

  /** @param {Mixer[]} mixers */
  #logHealthChanges(mixers) {
    const previousHealths = this.#state.healths;
    this.#state.healths = Object.fromEntries(mixers.map((mixer) => [mixer.id, mixer.health]));
    /** @type {Map<string, number[]>} */
    const changes = new Map();
    for (const mixer of mixers) {
      // The history starts with the mixers that are down already.
      const shouldLog = previousHealths
        ? mixer.health !== previousHealths[mixer.id]
        : mixer.health === "unreachable";
      if (!shouldLog) continue;
      const change = `${mixer.site}: ${mixer.health}`;
      changes.set(change, [...(changes.get(change) ?? []), mixer.id]);
    }
    for (const [change, ids] of changes) {
      this.#addEvent(`${change} (${ids.length > 1 ? `${ids.length} mixers` : `mixer ${ids[0]}`})`);
    }
  }

  /** @param {string} text */
  #addEvent(text) {
    const events = [{ time: Date.now(), text }, ...this.#state.events];
    this.#state.events = events.slice(0, MAX_EVENT_COUNT);
  }

  #storeAndRender() {
    sessionStorage.setItem(STATE_KEY, JSON.stringify(this.#state));
    const failoverEvents = this.#failovers.map(({ time, failed_site, listener_count }) => ({
      time: Date.parse(time),
      text: `Listeners that failed over from ${failed_site}: ${formatCount(listener_count)}`,
    }));
    const events = [...failoverEvents, ...this.#state.events].sort((a, b) => b.time - a.time);
    getElement("#failovers ol").replaceChildren(
      ...events.slice(0, MAX_EVENT_COUNT).map(({ time, text }) => createLogEntry(time, text)),
    );
    this.#renderTimeline();
  }

  #renderTimeline() {
    const counts = Array(TIMELINE_LENGTH).fill(0);
    for (const { time, listener_count } of this.#failovers) {
      const age = Math.floor(Math.max(Date.now() - Date.parse(time), 0) / TIMELINE_STEP_MS);
      counts[Math.max(TIMELINE_LENGTH - 1 - age, 0)] += listener_count;
    }
    const maximum = Math.max(1, ...counts);
    getElement("#timeline").replaceChildren(...counts.map((count) => createBar(count / maximum)));
  }
}
