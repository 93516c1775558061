// Keeps a copy of the page's files, so that the board starts without a network.
declare const self: ServiceWorkerGlobalScope;

const CACHE_NAME = "dispatch-board";
const URLS = ["./", "main.js", "style.css", "icon.svg", "config.json"].map((path) => new URL(path, location.href).href);
/** A weak connection often hangs instead of failing. */
const NETWORK_TIMEOUT_MS = 2000;

/** Prefers the network, because config.json names a new store after each start of the server. */
async function loadFile(url: string): Promise<Response> {
  const cache = await caches.open(CACHE_NAME);
  const cached = await cache.match(url);
  const download = fetch(url).then(async (response) => {
    if (!response.ok) return cached ?? response;
    await cache.put(url, response.clone()).catch(console.warn);
    return response;
  });
  if (!cached) return download;
  const timeout = new Promise<Response>((resolve) => setTimeout(resolve, NETWORK_TIMEOUT_MS, cached));
  return Promise.race([download.catch(() => cached), timeout]);
}

self.addEventListener("install", (event) => {
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(URLS)));
});

self.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (URLS.includes(origin + pathname)) event.respondWith(loadFile(origin + pathname));
});

export {};
