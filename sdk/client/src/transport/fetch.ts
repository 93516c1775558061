const MAX_REDIRECT_COUNT = 10;

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

/** Calls send and follows redirects, but never from https to http. init.headers must be a plain object. */
export async function fetchWithoutDowngrade(send: Fetch, url: string, init: RequestInit): Promise<Response> {
  if (!isSecure(url)) return send(url, init);
  for (let redirectCount = 0; redirectCount < MAX_REDIRECT_COUNT; redirectCount++) {
    let response = await send(url, { ...init, redirect: "manual" });
    // A browser hides the target. It sends no token to another origin, and a secure page no request without TLS.
    if (response.type === "opaqueredirect") response = await send(url, init);
    const location = response.headers.get("Location");
    const isRedirect = location && (init.method ? [307, 308] : [301, 302, 303, 307, 308]).includes(response.status);
    const target = isRedirect ? new URL(location, url).href : response.redirected ? response.url : url;
    if (isRedirect || !isSecure(target)) await response.body?.cancel();
    if (!isSecure(target)) throw new Error(`refused a redirect from https to ${new URL(target).origin}`);
    if (!isRedirect) return response;
    if (new URL(target).origin !== new URL(url).origin) {
      const { Authorization: _, ...headers } = init.headers as Record<string, string>;
      init = { ...init, headers };
    }
    url = target;
  }
  throw new Error(`stopped after ${MAX_REDIRECT_COUNT} redirects`);
}

function isSecure(url: string): boolean {
  return /^https:/i.test(url);
}
