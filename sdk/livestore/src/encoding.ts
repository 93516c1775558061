// The mapping between LiveStore events and Lineal events. Event N of LiveStore is seq N of the store.
import type { LogEvent } from "@lineal/client";
import { LinealError } from "@lineal/client";
import { createValidRecord, type LogRecord, MAX_PUSH_EVENT_COUNT, MAX_PUSH_SIZE } from "@lineal/client/protocol";
import type { LiveStoreEvent } from "@livestore/common/schema";

export type StoreEvent = LiveStoreEvent.Global.Encoded & {
  /** A random value that the leader assigned to the commit. */
  readonly nonce?: string | undefined;
};

/** The events of one request. They have one author, and commit directly after baseSeq or not at all. */
export interface Push {
  readonly clientId: string;
  readonly baseSeq: number;
  readonly records: LogRecord[];
}

/**
 * LiveStore has no event ID, so the ID is the proposed number. An event commits only at that number, and
 * LiveStore renumbers it only after it has pulled another event there. At most one version can commit.
 */
function getEventId(seq: number): string {
  return `livestore/${seq}`;
}

/** Encodes the longest prefix of batch that fits one request. It throws if one of those events is invalid. */
export function encodePush(batch: readonly StoreEvent[], baseSeq: number): Push {
  const { clientId } = batch[0] as StoreEvent;
  const records: LogRecord[] = [];
  let size = 0;
  for (const { name, args, seqNum, parentSeqNum, sessionId, nonce, clientId: authorId } of batch) {
    if (authorId !== clientId || records.length === MAX_PUSH_EVENT_COUNT) break;
    const expectedParent = baseSeq + records.length;
    if (seqNum !== expectedParent + 1 || parentSeqNum !== expectedParent) {
      throw new LinealError(
        "invalid",
        `event "${name}" has seqNum ${seqNum} and parentSeqNum ${parentSeqNum}, expected ${expectedParent + 1} and ${expectedParent}`,
      );
    }
    const record = createValidRecord(clientId, getEventId(seqNum), { type: name, data: { sessionId, args, nonce } });
    size += record.bytes.length;
    if (size > MAX_PUSH_SIZE) break;
    records.push(record.withSeq(seqNum));
  }
  return { clientId, baseSeq, records };
}

/** Decodes an event of the HTTP API. LiveStore compares values, so the payload's exact text is not needed. */
export function parseEvent(json: string): StoreEvent {
  const { seq, client_id: clientId, id, type, data } = JSON.parse(json);
  return decodeEvent({ seq, clientId, id, type, data });
}

/** The payload of an event that another SDK wrote becomes its args. */
export function decodeEvent({
  seq,
  clientId,
  id,
  type,
  data,
}: Omit<LogEvent, "dataJson" | "conflictKeys">): StoreEvent {
  const envelope = data as { sessionId?: unknown; args?: unknown; nonce?: unknown } | null;
  const sessionId = id === getEventId(seq) && typeof envelope?.sessionId === "string" ? envelope.sessionId : undefined;
  return {
    name: type,
    args: sessionId === undefined ? data : envelope?.args,
    seqNum: seq as StoreEvent["seqNum"],
    parentSeqNum: (seq - 1) as StoreEvent["seqNum"],
    clientId,
    sessionId: sessionId ?? "lineal",
    ...(sessionId !== undefined && typeof envelope?.nonce === "string" && { nonce: envelope.nonce }),
  };
}
