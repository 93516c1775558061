import type { Server } from "../api.js";
import { awaitWithTimeout, deriveController, throwIfAborted } from "../async.js";
import { getMessage, hasCode, LinealError, ServerError } from "../errors.js";
import { validateName } from "../eventlog/validate.js";

const TOKEN_TIMEOUT_MS = 30_000;

/** The access to one store on a cluster, shared by the WebSocket and the HTTP reads. */
export class Endpoint {
  /** In random order, which spreads devices over the nodes. */
  readonly urls: string[] = [];
  #token: { value?: string | undefined } = {};

  constructor(
    readonly storeId: string,
    readonly server: Server = { urls: [] },
  ) {
    validateName("storeId", storeId);
    for (const url of server.urls) {
      const normalized = normalizeUrl(url);
      if (!normalized) throw new LinealError("invalid", `URL "${url}" is not of the form http[s]://host[:port][/path]`);
      this.urls.splice(Math.floor(Math.random() * (this.urls.length + 1)), 0, normalized);
    }
  }

  /** Returns the Endpoint of another store, which shares the token. */
  withStoreId(storeId: string): Endpoint {
    const endpoint = new Endpoint(storeId, this.server);
    endpoint.#token = this.#token;
    return endpoint;
  }

  /** Returns the last token, unless a node has rejected it. */
  async getToken(signal: AbortSignal | undefined): Promise<string> {
    return this.#token.value ?? this.fetchToken(signal);
  }

  async fetchToken(signal: AbortSignal | undefined): Promise<string> {
    const controller = deriveController(signal);
    try {
      const token = Promise.resolve(this.server.getToken?.(controller.signal) ?? "");
      this.#token.value = await awaitWithTimeout(token, controller, TOKEN_TIMEOUT_MS, () => new Error("it timed out"));
      return this.#token.value;
    } catch (cause) {
      throwIfAborted(signal);
      throw new LinealError("unauthenticated", `getToken failed: ${getMessage(cause)}`, { cause });
    } finally {
      controller.abort();
    }
  }

  /** Makes the next request ask for a new token if error rejects the current one. */
  recordError(error: unknown): void {
    // A proxy may check tokens too.
    const hasRejectionStatus = error instanceof ServerError && (error.status === 401 || error.status === 403);
    if (hasRejectionStatus || isAuthenticationError(error)) this.#token.value = undefined;
  }
}

export function isAuthenticationError(error: unknown): boolean {
  return hasCode(error, "unauthenticated", "forbidden", "topic_forbidden");
}

/** Returns url without trailing slashes, or undefined if it is malformed. */
export function normalizeUrl(url: string): string | undefined {
  try {
    const { href } = new URL(url);
    return /^https?:\/\/[^?#]+$/.test(href) ? href.replace(/\/+$/, "") : undefined;
  } catch {
    return undefined;
  }
}
