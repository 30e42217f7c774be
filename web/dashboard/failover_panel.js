/** @import { Status } from "./api.js" */
import { createBar, formatCount, getElement, prependLogEntry } from "../common/dom.js";

const TIMELINE_LENGTH = 120;

/** Derives failovers and changes of health from successive statuses. */
export class FailoverPanel {
  /** @type {Status | undefined} */
  #previousStatus;
  /** @type {number[]} */
  #failoverCounts = [];

  /** @param {Status} status */
  addStatus(status) {
    const previous = this.#previousStatus ?? status;
    this.#previousStatus = status;
    if (status.leader !== previous.leader) {
      // A new leader has no reports yet, so its mixers are not comparable.
      return this.#addEvent(`Controller ${status.leader} became the leader`);
    }
    const previousMixers = new Map(previous.mixers.map((mixer) => [mixer.id, mixer]));
    /** @type {Map<string, number[]>} */
    const changes = new Map();
    let failoverCount = 0;
    for (const mixer of status.mixers) {
      const previousMixer = previousMixers.get(mixer.id);
      if (previousMixer && previousMixer.health !== "unreachable") {
        // A restart resets the counter.
        failoverCount += Math.max(mixer.failover_count - previousMixer.failover_count, 0);
      }
      if (mixer.health === previousMixer?.health) continue;
      const change = `${mixer.site}: ${mixer.health}`;
      changes.set(change, [...(changes.get(change) ?? []), mixer.id]);
    }
    for (const [change, ids] of changes) {
      this.#addEvent(`${change} (${ids.length > 1 ? `${ids.length} mixers` : `mixer ${ids[0]}`})`);
    }
    if (failoverCount > 0)
      this.#addEvent(`Listeners that failed over: ${formatCount(failoverCount)}`);
    this.#extendTimeline(failoverCount);
  }

  /** @param {number} failoverCount */
  #extendTimeline(failoverCount) {
    this.#failoverCounts = [...this.#failoverCounts, failoverCount].slice(-TIMELINE_LENGTH);
    const maximum = Math.max(1, ...this.#failoverCounts);
    getElement("#timeline").replaceChildren(
      ...this.#failoverCounts.map((count) => createBar(count / maximum)),
    );
  }

  /** @param {string} text */
  #addEvent(text) {
    prependLogEntry(getElement("#failovers ol"), text);
  }
}
