import { awaitWithTimeout, deriveController, sleep, throwIfAborted } from "../async.js";
import { getMessage, hasCode, LinealError, ServerError, wrapError } from "../errors.js";
import { type Cursor, parseCursor } from "../eventlog/cursor.js";
import type { Endpoint } from "./endpoint.js";
import { getBackoffMs } from "./redial.js";

/** How long a request tries the addresses. It covers an election. */
const RETRY_TIMEOUT_MS = 5000;
/** Is longer than a node's wait for a leader and than the keep-alive interval of an event stream, 5 s each. */
const SILENCE_TIMEOUT_MS = 12_000;

export type Parameters = readonly (readonly [name: string, value: string | number])[];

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

/** Sends the GET requests of one store, and moves to the next address after a failure. */
export class HttpClient {
  #urlIndex = 0;

  constructor(readonly endpoint: Endpoint) {}

  /** Reports whether repeating a read that failed with error is pointless. */
  isPermanent(error: unknown): boolean {
    if (isRefusal(error)) return error.status !== 401 || !this.endpoint.server.getToken;
    return !(error instanceof ServerError || hasCode(error, "network", "corrupt", "unauthenticated"));
  }

  switchUrl(): void {
    this.#urlIndex++;
  }

  /** Returns the first successful response. It throws after a refusal or RETRY_TIMEOUT_MS. */
  request(resource: string, parameters: Parameters, signal: AbortSignal | undefined): Promise<HttpResponse> {
    return this.#retry(() => this.#send(resource, parameters, signal, "Lineal-Head-Seq"), signal);
  }

  /** Is like request for a JSON body with a cursor. It retries any other body, such as a proxy's or a cut one. */
  requestJson(resource: string, parameters: Parameters, signal: AbortSignal | undefined) {
    return this.#retry(async (): Promise<{ text: string; cursor: Cursor }> => {
      const text = await readText((await this.#send(resource, parameters, signal)).body);
      try {
        return { text, cursor: parseCursor(JSON.parse(text).cursor) };
      } catch (cause) {
        const message = `the response to ${resource} is truncated or not from a node: ${getMessage(cause)}`;
        throw new LinealError("corrupt", message, { cause });
      }
    }, signal);
  }

  async #retry<Result>(attempt: () => Promise<Result>, signal: AbortSignal | undefined): Promise<Result> {
    let deadline: number | undefined;
    let hasRenewedToken = false;
    for (let failureCount = 1; ; failureCount++) {
      try {
        return await attempt();
      } catch (error) {
        throwIfAborted(signal);
        this.endpoint.recordError(error);
        if (this.isPermanent(error) || (isRefusal(error) && hasRenewedToken)) throw error;
        hasRenewedToken = isRefusal(error);
        const { status = 0, retryAfterMs = 0 } = error instanceof ServerError ? error : {};
        const roundCount = failureCount / this.endpoint.urls.length;
        // Moving to another node would evade a rate limit.
        if (status !== 429) this.switchUrl();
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
    resource: string,
    parameters: Parameters,
    signal: AbortSignal | undefined,
    requiredHeader?: string,
  ): Promise<HttpResponse> {
    const { storeId, urls, server } = this.endpoint;
    // fetch would remove these path segments.
    const isDotSegment = storeId === "." || storeId === "..";
    const storeParameters = isDotSegment ? [["store_id", storeId] as const] : [];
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
        throw wrapError("network", `read ${resource} of store "${storeId}" from ${baseUrl}`, error);
      });
    const response = await awaitNetwork(
      (server.fetch ?? fetch)(
        `${baseUrl}/v1/stores/${isDotSegment ? "-" : encodeURIComponent(storeId)}/${resource}?${query}`,
        {
          headers: token ? { Authorization: `Bearer ${token}` } : {},
          signal: controller.signal,
        },
      ),
    );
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

export function parseError({ status, headers }: Response, body: string): ServerError {
  let fields = { code: "unavailable", message: `HTTP status ${status} without a node's error body` };
  try {
    const { code, message } = JSON.parse(body).error;
    // The error bodies of some gateways have the same members, with codes such as 404 or "NotFound".
    if (typeof code === "string" && /^[a-z_]+$/.test(code)) fields = { code, message };
  } catch {
    // The response is a proxy's.
  }
  return new ServerError({ ...fields, status, retryAfterMs: 1000 * Number(headers.get("Retry-After")) || 0 });
}
