/** @import { Mixer, Status } from "./api.js" */
import { createBar, formatCount, getElement, prependLogEntry } from "../common/dom.js";

const TIMELINE_LENGTH = 120;

/** Derives outages, failovers and changes of health from successive statuses. */
export class FailoverPanel {
  /** @type {number | undefined} */
  #leader;
  /** @type {Map<number, string> | undefined} By mixer ID. */
  #healths;
  /** @type {Map<number, number>} The latest counter that each mixer has reported. */
  #reportedCounts = new Map();
  /** @type {number | undefined} */
  #outageStartTime;
  /** @type {number[]} */
  #failoverCounts = [];

  /** @param {Status} status */
  addStatus(status) {
    if (this.#outageStartTime !== undefined) {
      const seconds = Math.ceil((performance.now() - this.#outageStartTime) / 1000);
      this.#addEvent(`The status is back after ${seconds} s`);
      this.#outageStartTime = undefined;
    }
    if (status.leader !== (this.#leader ??= status.leader)) {
      this.#addEvent(`Controller ${status.leader} replaced ${this.#leader} as the leader`);
      this.#leader = status.leader;
    }
    this.#logHealthChanges(status.mixers);
    const failoverCount = this.#countNewFailovers(status.mixers);
    if (failoverCount > 0)
      this.#addEvent(`Listeners that failed over: ${formatCount(failoverCount)}`);
    this.#extendTimeline(failoverCount);
  }

  /** @param {Error} error Why no status arrived. */
  addFailure(error) {
    if (this.#leader === undefined || this.#outageStartTime !== undefined) return;
    this.#outageStartTime = performance.now();
    this.#addEvent(`No status: ${error.message}`);
  }

  /** @param {Mixer[]} mixers */
  #logHealthChanges(mixers) {
    const previousHealths = this.#healths;
    this.#healths = new Map(mixers.map((mixer) => [mixer.id, mixer.health]));
    /** @type {Map<string, number[]>} */
    const changes = new Map();
    for (const mixer of mixers) {
      // The history starts with the mixers that are down already.
      const shouldLog = previousHealths
        ? mixer.health !== previousHealths.get(mixer.id)
        : mixer.health === "unreachable";
      if (!shouldLog) continue;
      const change = `${mixer.site}: ${mixer.health}`;
      changes.set(change, [...(changes.get(change) ?? []), mixer.id]);
    }
    for (const [change, ids] of changes) {
      this.#addEvent(`${change} (${ids.length > 1 ? `${ids.length} mixers` : `mixer ${ids[0]}`})`);
    }
  }

  /** @param {Mixer[]} mixers */
  #countNewFailovers(mixers) {
    let sum = 0;
    for (const { id, health, failover_count: count } of mixers) {
      if (health === "unreachable") continue;
      const previousCount = this.#reportedCounts.get(id) ?? count;
      // A restart resets the counter.
      sum += count < previousCount ? count : count - previousCount;
      this.#reportedCounts.set(id, count);
    }
    return sum;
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
