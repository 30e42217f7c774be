const TOKEN_KEY = "localemix.token";
const REQUEST_TIMEOUT_MS = 7000;

export class AuthenticationError extends Error {}
/** The server that served the page gave no answer. */
export class ConnectionError extends Error {}

/** Keeps `token` until the tab is closed. @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** Moves the token of a URL that ends in #token=... into storage. Returns false if it has none. */
export function storeTokenFromUrl() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return false;
  history.replaceState(null, "", location.pathname);
  storeToken(token);
  return true;
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function fetchJson(path, method = "GET") {
  const token = getToken();
  if (!token) throw new AuthenticationError();
  if (/[^!-~]/.test(token)) throw new AuthenticationError("The token has an invalid character.");
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch((cause) => {
    throw new ConnectionError(`The server at ${location.host} does not answer.`, { cause });
  });
  if (response.status === 401) throw new AuthenticationError("The server refused the token.");
  if (response.status === 403) {
    throw new AuthenticationError(
      "This view needs the admin token. The support token can look up players.",
    );
  }
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}
