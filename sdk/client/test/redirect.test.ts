import { expect, test } from "vitest";
import { createReader } from "../src/index.js";
import { fetchWithoutDowngrade } from "../src/transport/fetch.js";

/** Behaves as the fetch of Node.js does with a server that has redirects. */
function createFetch(redirects: Record<string, string>) {
  const requests: [origin: string, token: string | null][] = [];
  const send = async (url: string, init: RequestInit): Promise<Response> => {
    const { origin } = new URL(url);
    requests.push([origin, new Headers(init.headers).get("Authorization")]);
    const location = redirects[origin];
    if (!location) return new Response("{}");
    return init.redirect === "manual" ? Response.redirect(location, 307) : send(location, init);
  };
  return { requests, send };
}

test("a read follows no redirect from https to http", async () => {
  const { requests, send } = createFetch({ "https://a.example": "http://a.example/" });
  const reader = createReader("crew", { urls: ["https://a.example"], fetch: send as typeof fetch });
  await expect(reader.readPage()).rejects.toThrow("refused a redirect from https to http://a.example");
  expect(new Set(requests.map(([origin]) => origin))).toEqual(new Set(["https://a.example"]));
}, 30_000);

test("a redirect within https is followed, without the token for another origin", async () => {
  const { requests, send } = createFetch({ "https://a.example": "https://b.example/" });
  const response = await fetchWithoutDowngrade(send, "https://a.example/", { headers: { Authorization: "token" } });
  expect(response.status).toBe(200);
  expect(requests).toEqual([
    ["https://a.example", "token"],
    ["https://b.example", null],
  ]);
});
