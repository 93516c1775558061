// Calls the node that served the page. The token travels in a header, never in a URL.

const TOKEN_KEY = "lineal-token";
const REQUEST_TIMEOUT_MS = 10_000;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** The ID travels in the query, because a browser would remove the path segments "." and "..". */
export function formatStorePath(template, storeId, parameters = {}) {
  return `${template}?${new URLSearchParams({ store_id: storeId, ...parameters })}`;
}

/** Returns the JSON at path, which is relative to /v1/. A refusal throws an Error with the HTTP status. */
export async function fetchJson(path, signal, reviver) {
  const response = await fetch(`../v1/${path}`, {
    headers: hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {},
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  if (!response.ok) {
    const body = await response.json().catch(() => null);
    throw Object.assign(new Error(body?.error?.message ?? `HTTP status ${response.status}`), {
      status: response.status,
    });
  }
  return JSON.parse(await response.text(), reviver);
}

/** Calls refresh with intervalMs between calls, while the tab is visible and until signal aborts. */
export async function poll(signal, intervalMs, refresh, reportError) {
  while (!signal.aborted) {
    if (!document.hidden) {
      await refresh().catch((error) => signal.aborted || reportError(error));
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
