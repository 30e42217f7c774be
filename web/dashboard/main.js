/** @import { Delays, LocaleMap, Status } from "./api.js" */
import { AuthenticationError, fetchJson, storeToken } from "./api.js";
import { renderDelayMatrix, renderOverBudgetPairs } from "./delay_panels.js";
import { getElement } from "./dom.js";
import { FailoverPanel } from "./failover_panel.js";
import { MapPanel } from "./map_panel.js";
import { Poller } from "./poller.js";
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

/** @param {string} token */
function signIn(token) {
  storeToken(token);
  statusPoller.requestRun();
  viewPoller.requestRun();
}

/** Takes the token from the URL that `localemix admin dashboard` prints. */
function readTokenFromUrl() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  history.replaceState(null, "", location.pathname);
  signIn(token);
}

const statusPoller = new Poller(refreshStatus, renderConnectionState);
/** @type {Poller} */
const viewPoller = new Poller(() => mapPanel.refreshView(), renderConnectionState);
const mapPanel = new MapPanel(() => viewPoller.requestRun());
const failoverPanel = new FailoverPanel();

getElement("#login").onsubmit = (event) => {
  event.preventDefault();
  signIn(/** @type {HTMLInputElement} */ (getElement("#token")).value);
};
window.onhashchange = readTokenFromUrl;
readTokenFromUrl();
