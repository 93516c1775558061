import { awaitWithTimeout, deriveController, sleep, throwIfAborted } from "../async.js";
import { getMessage, hasCode, LinealError, ServerError, wrapError } from "../errors.js";
import { concatenateBytes } from "../eventlog/bytes.js";
import { type Cursor, parseCursor } from "../eventlog/cursor.js";
import type { Endpoint } from "./endpoint.js";
import { type Fetch, fetchWithoutDowngrade } from "./fetch.js";
import { getBackoffMs } from "./redial.js";

/** How long a request tries the addresses. It covers an election. */
export const RETRY_TIMEOUT_MS = 5000;
/** Is longer than a node's wait for a leader and than the keep-alive interval of an event stream, 5 s each. */
export const SILENCE_TIMEOUT_MS = 12_000;

/** Tells a node's response from a proxy's. */
const NODE_HEADER = "Lineal-Node";
/** Limits the Retry-After of a proxy, which says nothing about the other URLs. */
const MAX_PROXY_DELAY_MS = 5000;

export type Parameters = readonly (readonly [name: string, value: string | number])[];

export interface HttpRequest {
  /** A path below the store's, unless it starts with a slash. */
  readonly resource: string;
  readonly parameters?: Parameters;
  /** The default is GET. The request must be idempotent. */
  readonly method?: "POST" | "PUT";
  readonly body?: string | Uint8Array | undefined;
  readonly signal: AbortSignal | undefined;
  /** By default, the response must begin within SILENCE_TIMEOUT_MS. */
  readonly sendAttempt?: (attempt: HttpAttempt) => Promise<Response>;
}

/** One try of a request, on one address. */
export interface HttpAttempt {
  /** Takes a path below that address. */
  readonly send: Fetch;
  readonly path: string;
  readonly init: RequestInit & { readonly headers: Record<string, string> };
  /** Ends the attempt unless promise resolves within SILENCE_TIMEOUT_MS. */
  readonly awaitNetwork: <Result>(promise: Promise<Result>) => Promise<Result>;
}

function sendWithTimeout({ send, path, init, awaitNetwork }: HttpAttempt): Promise<Response> {
  return awaitNetwork(send(path, init));
}

export interface HttpResponse {
  readonly headers: Headers;
  /** Must be iterated, which releases the connection. */
  readonly body: AsyncGenerator<Uint8Array, void>;
}

/** Only a node can refuse a request. A proxy's status, such as a 404 during a deployment, is temporary. */
function isRefusal(error: unknown): error is ServerError {
  return (
    error instanceof ServerError &&
    error.code !== "unavailable" &&
    error.status >= 400 &&
    error.status < 500 &&
    ![408, 429].includes(error.status)
  );
}

/** Sends the requests of one store, and moves to the next address after a failure. */
export class HttpClient {
  #urlIndex = 0;

  constructor(readonly endpoint: Endpoint) {}

  /** Reports whether repeating a read that failed with error is pointless. */
  isPermanent(error: unknown): boolean {
    if (isRefusal(error)) return error.status !== 401 || !this.endpoint.server.getToken;
    return !(error instanceof ServerError || hasCode(error, "network", "corrupt", "unauthenticated"));
  }

  /** Makes the next requests start at url, if that is one of the endpoint's. */
  preferUrl(url: string): void {
    if (this.endpoint.urls.includes(url)) this.#urlIndex = this.endpoint.urls.indexOf(url);
  }

  switchUrl(): void {
    this.#urlIndex++;
  }

  /** Returns the first successful response. It throws after a refusal or RETRY_TIMEOUT_MS. */
  request(resource: string, parameters: Parameters, signal: AbortSignal | undefined): Promise<HttpResponse> {
    return this.#retry(() => this.#send({ resource, parameters, signal }, "Lineal-Head-Seq"), signal);
  }

  /** Is like request for a whole body, and retries a cut one. */
  requestBytes(request: HttpRequest): Promise<Uint8Array> {
    return this.#retry(async () => {
      const chunks: Uint8Array[] = [];
      for await (const chunk of (await this.#send(request)).body) chunks.push(chunk);
      return concatenateBytes(chunks);
    }, request.signal);
  }

  /** Is like request for a body that parseText accepts. It retries any other body, such as a proxy's or a cut one. */
  requestValue<Value>(request: HttpRequest, parseText: (text: string) => Value): Promise<Value> {
    return this.#retry(async () => {
      const text = await readText((await this.#send(request)).body);
      try {
        return parseText(text);
      } catch (cause) {
        const message = `the response to ${request.resource} is truncated or not from a node: ${getMessage(cause)}`;
        throw new LinealError("corrupt", message, { cause });
      }
    }, request.signal);
  }

  /** Is like requestValue for a JSON body with a cursor. */
  requestJson(resource: string, parameters: Parameters, signal: AbortSignal | undefined) {
    return this.requestValue({ resource, parameters, signal }, (text): { text: string; cursor: Cursor } => ({
      text,
      cursor: parseCursor(JSON.parse(text).cursor),
    }));
  }

  async #retry<Result>(attempt: () => Promise<Result>, signal: AbortSignal | undefined): Promise<Result> {
    let deadline: number | undefined;
    let hasRenewedToken = false;
    for (let failureCount = 1; ; failureCount++) {
      const urlIndex = this.#urlIndex;
      try {
        return await attempt();
      } catch (error) {
        throwIfAborted(signal);
        this.endpoint.recordError(error);
        if (this.isPermanent(error) || (isRefusal(error) && hasRenewedToken)) throw error;
        hasRenewedToken = isRefusal(error);
        const { status = 0, retryAfterMs = 0 } = error instanceof ServerError ? error : {};
        const roundCount = failureCount / this.endpoint.urls.length;
        // Moving to another node would evade a rate limit. A concurrent request may have moved already.
        if (status !== 429 && urlIndex === this.#urlIndex) this.switchUrl();
        const delayMs =
          getBackoffMs(Math.floor(roundCount) - 1) +
          (status === 429 || Number.isInteger(roundCount) ? retryAfterMs : 0);
        deadline ??= performance.now() + RETRY_TIMEOUT_MS;
        if (performance.now() + delayMs > deadline) throw error;
        await sleep(delayMs, signal);
      }
    }
  }

  async #send(
    { resource, parameters = [], method, body, signal, sendAttempt = sendWithTimeout }: HttpRequest,
    requiredHeader?: string,
  ): Promise<HttpResponse> {
    const { storeId, urls, server } = this.endpoint;
    // fetch would remove the first two path segments. nginx refuses ".." segments that leave the root.
    const isDotSegment = storeId === "." || storeId === ".." || storeId.split("..").length > 2;
    const storeParameters = isDotSegment ? [["store_id", storeId] as const] : [];
    const storePath = `/v1/stores/${isDotSegment ? "-" : encodeURIComponent(storeId)}/`;
    const [path, subject] = resource.startsWith("/")
      ? [resource, resource]
      : [storePath + resource, `${resource} of store "${storeId}"`];
    const baseUrl = urls[this.#urlIndex % urls.length];
    const query = [...storeParameters, ...parameters]
      .map(([name, value]) => `${name}=${encodeURIComponent(value)}`)
      .join("&");
    const token = await this.endpoint.getToken(signal);
    const controller = deriveController(signal);
    const awaitNetwork = <Result>(promise: Promise<Result>) =>
      awaitWithTimeout(
        promise,
        controller,
        SILENCE_TIMEOUT_MS,
        () => new Error(`no data for ${SILENCE_TIMEOUT_MS} ms`),
      ).catch((error) => {
        controller.abort();
        throwIfAborted(signal);
        throw wrapError(
          "network",
          method ? `${method} ${subject} to ${baseUrl}` : `read ${subject} from ${baseUrl}`,
          error,
        );
      });
    const response = await sendAttempt({
      send: (target, init) => fetchWithoutDowngrade((server.fetch ?? fetch) as Fetch, baseUrl + target, init),
      path: `${path}?${query}`,
      init: {
        headers: token ? { Authorization: `Bearer ${token}` } : {},
        signal: controller.signal,
        ...(method && { method, body: body as string | Uint8Array<ArrayBuffer> }),
      },
      awaitNetwork,
    });
    async function* readBody(): AsyncGenerator<Uint8Array, void> {
      try {
        for (const reader = response.body?.getReader(); reader;) {
          const { value } = await awaitNetwork(reader.read());
          if (!value) return;
          yield value;
        }
      } finally {
        controller.abort();
      }
    }
    if (!response.ok) throw parseError(response, await readText(readBody()));
    if (requiredHeader && !response.headers.has(requiredHeader)) {
      controller.abort();
      throw new LinealError("network", `the response of ${baseUrl} lacks a node's header ${requiredHeader}`);
    }
    return { headers: response.headers, body: readBody() };
  }
}

async function readText(body: AsyncIterable<Uint8Array>): Promise<string> {
  const decoder = new TextDecoder();
  let text = "";
  for await (const chunk of body) text += decoder.decode(chunk, { stream: true });
  return text;
}

/** An error without NODE_HEADER is a proxy's, and temporary. */
export function parseError({ status, headers }: Response, body: string): ServerError {
  const [isFromNode, retryAfterMs] = [headers.has(NODE_HEADER), 1000 * Number(headers.get("Retry-After")) || 0];
  let fields = { code: "unavailable", message: `HTTP status ${status} without a node's error body` };
  try {
    const { code, message } = JSON.parse(body).error;
    if (typeof code === "string" && isFromNode) fields = { code, message };
  } catch {
    // The body is not a node's.
  }
  return new ServerError({
    ...fields,
    status,
    retryAfterMs: Math.min(retryAfterMs, isFromNode ? Infinity : MAX_PROXY_DELAY_MS),
  });
}
