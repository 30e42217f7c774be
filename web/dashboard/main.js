/** @import { Delays, LocaleMap, Status } from "./api.js" */
import { AuthenticationError, fetchJson, storeToken, storeTokenFromUrl } from "../common/http.js";
import { renderDelayMatrix, renderOverBudgetPairs } from "./delay_panels.js";
import { getElement } from "../common/dom.js";
import { FailoverPanel } from "./failover_panel.js";
import { MapPanel } from "./map_panel.js";
import { Poller } from "../common/poller.js";
import { renderSites, renderSummary } from "./status_panels.js";

async function refreshStatus() {
  /** @type {[Status, LocaleMap, Delays]} */
  const [status, map, delays] = await Promise.all([
    fetchJson("v1/status"),
    fetchJson("v1/map?linearizable=false"),
    fetchJson("v1/delays"),
  ]);
  mapPanel.sites = map.sites;
  renderSummary(status, map, delays);
  renderSites(status, map.sites);
  renderDelayMatrix(delays, map.sites);
  renderOverBudgetPairs(delays);
  failoverPanel.addStatus(status);
  if (status.store_error) throw new Error(status.store_error);
}

function renderConnectionState() {
  const error = statusPoller.error ?? viewPoller.error;
  const needsLogin = error instanceof AuthenticationError;
  const banner = getElement("#error");
  banner.textContent = needsLogin ? error.message : `The data may be stale: ${error?.message}`;
  banner.hidden = !error?.message;
  getElement("#login").hidden = !needsLogin;
  getElement("main").hidden = needsLogin;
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

getElement("#login").onsubmit = (event) => {
  event.preventDefault();
  storeToken(/** @type {HTMLInputElement} */ (getElement("#token")).value);
  refreshPanels();
};
window.onhashchange = () => storeTokenFromUrl() && refreshPanels();
storeTokenFromUrl();
