/** What a proxy, a captive portal or another server answers in place of a node. */
export const FOREIGN_RESPONSES: [status: number, body: string][] = [
  [200, "<html>"],
  [200, ""],
  [200, '{"status":"ok"}'],
  [200, '{"cursor":"other"}'],
  [400, '{"error":"bad request"}'],
  [401, ""],
  [403, '{"error":{"code":403,"message":"blocked"}}'],
  [404, "404 page not found"],
  [404, '{"error":{"code":"NotFound","message":"no route"}}'],
  [404, '{"error":{"code":"no_route","message":"no route"}}'],
  [413, "<html>"],
];

/** Returns a fetch that gives every second request with the same method and path the foreign response. */
export function createAlternatingFetch(status: number, body: string) {
  const failedRequests = new Set<string>();
  return async (url: string, init: RequestInit): Promise<Response> => {
    const request = `${init.method} ${new URL(url).pathname}`;
    if (failedRequests.delete(request)) return fetch(url, init);
    failedRequests.add(request);
    return new Response(body, { status, headers: { "Cache-Control": "no-store" } });
  };
}
