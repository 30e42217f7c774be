/** @import { Site } from "./bridge.js" */
import { createElement, createSiteLabel, getElement } from "../common/dom.js";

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
      button.textContent = site.is_running ? "Kill" : "Restart";
      button.ariaLabel = `${button.textContent} ${site.name}`;
      button.onclick = () => this.#requestAction(site, site.is_running ? "kill" : "start");
    }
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
