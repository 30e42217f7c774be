/** @import { Delays, Failover, LocaleMap, SiteCapacity, Status } from "./api.js" */
import { fetchJson, storeToken, storeTokenFromUrl } from "../common/http.js";
import { loadControllerHosts, renderConnection, storeControllerHosts } from "./connection_panel.js";
import { renderDelayMatrix, renderOverBudgetPairs } from "./delay_panels.js";
import { getElement } from "../common/dom.js";
import { FailoverPanel } from "./failover_panel.js";
import { MapPanel } from "./map_panel.js";
import { addPlayerLookup } from "./player_panel.js";
import { Poller } from "../common/poller.js";
import { SitePanel } from "./site_panel.js";
import { clearSummary, renderProblems, renderSummary } from "./status_panels.js";

let storeError = "";

async function refreshStatus() {
  await loadControllerHosts();
  /** @type {Status} */
  const status = await fetchJson("v1/status");
  if (status.is_warming_up) throw new Error("the leader is waiting for the mixers' reports");
  /** @type {[LocaleMap, Delays, {failovers: Failover[]}]} */
  const [map, delays, { failovers }] = await Promise.all([
    fetchJson("v1/map?linearizable=false"),
    fetchJson("v1/delays"),
    fetchJson("v1/failovers"),
  ]);
  // After the delays, because the leader admits only a few queries of listeners at once.
  /** @type {SiteCapacity[]} */
  const capacities = (await fetchJson("v1/capacity")).sites;
  mapPanel.sites = map.sites;
  renderSummary(status, map, delays);
  renderProblems(status, map.sites, capacities);
  sitePanel.renderSites(status, map.sites, capacities, failovers);
  renderDelayMatrix(delays, map.sites);
  renderOverBudgetPairs(delays);
  failoverPanel.addStatus(status, failovers);
  storeError = status.store_error;
}

function renderConnectionState() {
  renderConnection(statusPoller.error ?? viewPoller.error, storeError);
  if (!statusPoller.error) return;
  clearSummary();
  failoverPanel.addFailure(statusPoller.error);
}

function signInFromUrl() {
  const hosts = new URLSearchParams(location.search).get("controllers") ?? "";
  if (!storeTokenFromUrl()) return;
  storeControllerHosts(hosts);
  refreshPanels();
}

function refreshPanels() {
  statusPoller.requestRun();
  viewPoller.requestRun();
}

const statusPoller = new Poller(refreshStatus, renderConnectionState);
/** @type {Poller} */
const viewPoller = new Poller(() => mapPanel.refreshView(), renderConnectionState);
const mapPanel = new MapPanel(() => viewPoller.requestRun());
const failoverPanel = new FailoverPanel();
const sitePanel = new SitePanel();
addPlayerLookup();

getElement("#login").onsubmit = (event) => {
  event.preventDefault();
  storeToken(/** @type {HTMLInputElement} */ (getElement("#token")).value);
  storeControllerHosts("");
  refreshPanels();
};
window.onhashchange = signInFromUrl;
signInFromUrl();
