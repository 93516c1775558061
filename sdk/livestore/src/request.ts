// One push over the HTTP API (docs/http.md).
import {
  type Cursor,
  type Endpoint,
  type Fetch,
  fetchWithoutDowngrade,
  formatCursor,
  parseError,
  wrapError,
} from "@lineal/client/protocol";
import type { Push } from "./encoding.js";

export type { Fetch };

export interface PushRequest {
  readonly url: string;
  readonly push: Push;
  /** The cursor at push.baseSeq, if it is known. */
  readonly baseCursor: Cursor | undefined;
  readonly turn: string | undefined;
  readonly waitsForTurn: boolean;
}

/** Says that the log has reached at least headSeq without the push. */
export interface Rejection {
  readonly headSeq: number;
  readonly turn: string | undefined;
}

/** Returns undefined if the events are committed. After an error, that is unknown. */
export async function sendPush(
  endpoint: Endpoint,
  { url, push, baseCursor, turn, waitsForTurn }: PushRequest,
  signal: AbortSignal,
): Promise<Rejection | undefined> {
  const token = await endpoint.getToken(signal);
  const send = (endpoint.server.fetch ?? fetch) as Fetch;
  try {
    const response = await fetchWithoutDowngrade(
      send,
      `${url}/v1/stores/${encodeURIComponent(endpoint.storeId)}/events${waitsForTurn ? "?wait_for_turn=true" : ""}`,
      {
        method: "POST",
        headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
        body: JSON.stringify({
          client_id: push.clientId,
          ...(baseCursor ? { base_cursor: formatCursor(baseCursor) } : { base_seq: push.baseSeq }),
          turn,
          events: push.records.map(({ event: { id, type, data } }) => ({ id, type, data })),
        }),
        signal,
      },
    );
    const body = await response.text();
    if (response.ok) {
      // A captive portal also answers with status 200.
      const [seq, expectedSeq] = [JSON.parse(body).results.at(-1).seq, push.baseSeq + push.records.length];
      if (seq !== expectedSeq) throw new Error(`the last event has seq ${seq}, expected ${expectedSeq}`);
      return undefined;
    }
    const error = parseError(response, body);
    if (error.code !== "server_ahead" && error.code !== "event_id_conflict") throw error;
    // An ID conflict means that this client committed another event at the number, for example before a crash.
    const fields = JSON.parse(body).error;
    return { headSeq: fields.head_seq ?? fields.seq, turn: fields.turn };
  } catch (error) {
    throw wrapError("network", `push to store "${endpoint.storeId}" at ${url}`, error);
  }
}
