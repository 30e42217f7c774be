/** @import { Site } from "./bridge.js" */
import { createElement, createSiteLabel, getElement } from "../common/dom.js";

/** @param {Site[]} sites */
function formatNames(sites) {
  return new Intl.ListFormat("en").format(sites.map((site) => site.name));
}

/** The list of sites. Its elements persist, so that a refresh loses no click and no focus. */
export class SitePanel {
  /** @type {{item: HTMLElement, button: HTMLElement}[]} */
  #rows = [];
  #requestAction;

  /** @param {(site: Site, action: "kill" | "start") => void} requestAction */
  constructor(requestAction) {
    this.#requestAction = requestAction;
  }

  /** @param {Site[]} sites */
  renderSites(sites) {
    for (const site of sites) {
      const { item, button } = (this.#rows[site.id] ??= this.#addSite(site));
      item.classList.toggle("down", !site.is_running);
      item.classList.toggle("starting", site.is_running && !site.is_ready);
      button.textContent = site.is_running ? "Kill" : "Restart";
      button.ariaLabel = `${button.textContent} ${site.name}`;
      button.onclick = () => this.#requestAction(site, site.is_running ? "kill" : "start");
    }
    this.#renderOutage(sites);
  }

  /** @param {Site[]} sites */
  #renderOutage(sites) {
    const neededSites = sites.filter((site) => site.is_needed);
    const effect = sites.some((site) => site.is_ready)
      ? "Voice continues, but a restarted site cannot serve players."
      : "No site can serve players.";
    getElement("#outage").hidden = neededSites.length === 0;
    getElement("#outage span").textContent =
      `${effect} The cluster's database is down until you restart ${formatNames(neededSites)}.`;
    getElement("#outage button").onclick = () => {
      for (const site of neededSites) this.#requestAction(site, "start");
    };
  }

  /** @param {number | undefined} siteId */
  highlightSite(siteId) {
    this.#rows.forEach(({ item }, index) => (item.ariaCurrent = String(index === siteId)));
  }

  /** @param {Site} site */
  #addSite(site) {
    const button = createElement("button");
    const item = createElement("li", {}, createSiteLabel(site), button);
    getElement("#sites ul").append(item);
    getElement("#city").append(new Option(site.name, String(site.id)));
    return { item, button };
  }
}
