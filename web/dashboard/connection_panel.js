import { createElement, getElement } from "../common/dom.js";
import { AuthenticationError, ConnectionError, fetchJson, getToken } from "../common/http.js";

const HOSTS_KEY = "localemix.controllers";

/**
 * Links to these controllers carry the token, so store only hosts that arrived in one URL with it,
 * or from the controller that has accepted it.
 * @param {string} hosts Separated by commas.
 */
export function storeControllerHosts(hosts) {
  sessionStorage.setItem(HOSTS_KEY, hosts);
}

/** Asks the controller, unless the hosts are known. */
export async function loadControllerHosts() {
  if (sessionStorage.getItem(HOSTS_KEY)) return;
  storeControllerHosts((await fetchJson("controllers")).join(","));
}

/** @returns {(Node | string)[]} */
function createControllerOffer() {
  const hosts = sessionStorage.getItem(HOSTS_KEY) ?? "";
  const query = new URLSearchParams({ controllers: hosts });
  const fragment = new URLSearchParams({ token: getToken() });
  const links = hosts
    .split(",")
    .filter((host) => host && host !== location.host)
    .map((host) => createElement("a", { href: `//${host}/?${query}#${fragment}` }, host));
  return links.length > 0
    ? ["Continue on another controller:", ...links]
    : ["`localemix admin dashboard` prints the addresses of the other controllers."];
}

/** @type {(error: Error) => (Node | string)[]} */
function describeError(error) {
  if (error instanceof AuthenticationError) return [error.message];
  if (!(error instanceof ConnectionError)) return [`This page is out of date: ${error.message}`];
  return [
    `The controller that serves this page (${location.host}) does not answer, so the page is ` +
      "out of date. Voice does not depend on it. ",
    ...createControllerOffer(),
  ];
}

/**
 * @param {Error | undefined} error Why the page could not be refreshed.
 * @param {string} storeError Why the cluster refuses changes, or empty.
 */
export function renderConnection(error, storeError) {
  const storeMessage = storeError && `The cluster cannot save changes: ${storeError}`;
  const content = createElement("span", {}, ...(error ? describeError(error) : [storeMessage]));
  const banner = getElement("#error");
  // Equal content stays in place, so that a refresh loses no click on a link.
  if (!content.isEqualNode(banner.firstChild)) banner.replaceChildren(content);
  banner.hidden = !content.textContent;

  const needsLogin = error instanceof AuthenticationError;
  getElement("#login").hidden = !needsLogin;
  getElement("main").hidden = needsLogin;
  getElement("main").classList.toggle("stale", error !== undefined);
}
