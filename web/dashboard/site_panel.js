/** @import { Failover, Mixer, Site, SiteCapacity, Status } from "./api.js" */
import {
  createBar,
  createElement,
  createRow,
  createSiteLabel,
  formatCount,
  formatPercent,
  getElement,
  getSiteColor,
} from "../common/dom.js";

/** @param {Mixer} mixer */
function describeMixer(mixer) {
  const load = `${formatCount(mixer.listener_count)} of ${formatCount(mixer.capacity)} listeners`;
  const usage = `${formatPercent(100 * mixer.utilization)} CPU`;
  return `Mixer ${mixer.id}: ${mixer.health}, ${load}, ${usage}`;
}

/** @type {(mixer: Mixer, site: Site) => HTMLElement} */
function createMixerBar(mixer, site) {
  const bar = createBar(mixer.listener_count / mixer.capacity);
  bar.style.background = getSiteColor(site.id);
  const attributes = { "data-id": String(mixer.id), "data-health": mixer.health, tabindex: "-1" };
  const title = describeMixer(mixer);
  return createElement("div", { class: "mixer", role: "img", title, ...attributes }, bar);
}

/** The table of sites. Its mixers are one tab stop, inside which the arrow keys move. */
export class SitePanel {
  #body = getElement("#sites tbody");
  /** @type {string | undefined} */
  #selectedId;

  constructor() {
    this.#body.addEventListener("focusin", ({ target }) => {
      if (target instanceof HTMLElement) this.#selectMixer(target.dataset.id);
    });
    this.#body.onkeydown = (event) => this.#moveFocus(event);
  }

  /**
   * @type {(status: Status, sites: Site[], capacities: SiteCapacity[], failovers: Failover[])
   *   => void}
   */
  renderSites(status, sites, capacities, failovers) {
    const rows = sites.map((site) => {
      const mixers = status.mixers.filter((mixer) => mixer.site === site.name);
      const capacity = capacities.find((entry) => entry.site === site.name);
      const ownFailovers = failovers.filter((failover) => failover.failed_site === site.name);
      const bars = mixers.map((mixer) => createMixerBar(mixer, site));
      return createRow(
        createSiteLabel(site),
        createElement("div", { class: "mixers" }, ...bars),
        formatCount(mixers.reduce((sum, mixer) => sum + mixer.listener_count, 0)),
        formatCount(capacity?.headroom ?? 0),
        formatCount(capacity?.recommended_mixer_count ?? 0),
        formatCount(ownFailovers.reduce((sum, failover) => sum + failover.listener_count, 0)),
      );
    });
    const hasFocus = this.#body.contains(document.activeElement);
    this.#body.replaceChildren(...rows);
    const selected = this.#selectMixer(this.#selectedId);
    if (hasFocus) selected?.focus({ preventScroll: true });
  }

  /** @returns {HTMLElement[]} */
  #listBars(/** @type {Element | null | undefined} */ parent = this.#body) {
    return /** @type {HTMLElement[]} */ ([...(parent?.querySelectorAll(".mixer") ?? [])]);
  }

  /** Returns the bar that is now the tab stop. @param {string | undefined} id */
  #selectMixer(id) {
    this.#selectedId = id;
    const bars = this.#listBars();
    const selected = bars.find((bar) => bar.dataset.id === id);
    for (const bar of bars) bar.tabIndex = bar === (selected ?? bars[0]) ? 0 : -1;
    getElement("#mixer-figures").textContent = selected?.title ?? "";
    return selected ?? bars.at(0);
  }

  /** @param {KeyboardEvent} event */
  #moveFocus(event) {
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -1, ArrowDown: 1 }[event.key];
    if (!step || !(event.target instanceof HTMLElement)) return;
    event.preventDefault();
    const isVertical = event.key === "ArrowUp" || event.key === "ArrowDown";
    // The vertical keys move between the first mixers of the sites.
    const bars = this.#listBars().filter((bar) => !isVertical || !bar.previousSibling);
    const current = isVertical ? this.#listBars(event.target.parentElement)[0] : event.target;
    bars[bars.indexOf(current) + step]?.focus();
  }
}
