// What guardAdapter and a leader in a worker add to LiveStore's pull. Either also works with a peer that adds nothing:
// LiveStore ignores the generation of a pull's cursor, and a leader sends a status only after a request in it.
import type { SyncState } from "@livestore/common";
import { EventSequenceNumber, LiveStoreEvent } from "@livestore/common/schema";

export type SeqNum = EventSequenceNumber.Client.Composite;
export type LocalEvent = LiveStoreEvent.Client.EncodedWithMeta;

export interface Update {
  readonly payload: typeof SyncState.PayloadUpstream.Type;
}

export interface StatusRequest {
  /** The confirmedSeq of the session's last status. If it is set, the leader replays no cached updates. */
  readonly resumeSeq: number | undefined;
}

export interface LeaderStatus {
  /** No later update rolls back an event up to this seq. */
  readonly confirmedSeq: number;
  /** The push channel. Only the first status of a pull has it. */
  readonly channelName?: string;
  /** In the first status of a pull, the leader's log after resumeSeq, or else at least its unconfirmed events. */
  readonly events: readonly LocalEvent[];
}

const { ROOT } = EventSequenceNumber.Client;

export function encodeRequest(cursor: SeqNum, { resumeSeq = -1 }: StatusRequest): SeqNum {
  return { ...cursor, rebaseGeneration: -2 - resumeSeq };
}

export function decodeRequest({ rebaseGeneration }: SeqNum): StatusRequest | undefined {
  if (rebaseGeneration >= 0) return undefined;
  return { resumeSeq: rebaseGeneration === -1 ? undefined : -2 - rebaseGeneration };
}

/** The update starts with a header at number ROOT, which no event has. */
export function encodeStatus({ events, ...args }: LeaderStatus): Update {
  const header = { name: "lineal/status", args, seqNum: ROOT, parentSeqNum: ROOT, clientId: "", sessionId: "" };
  return createAdvance([new LiveStoreEvent.Client.EncodedWithMeta(header), ...events]);
}

export function decodeStatus({ payload: { newEvents } }: Update): LeaderStatus | undefined {
  const [header] = newEvents;
  if (!header || !EventSequenceNumber.Client.isEqual(header.seqNum, ROOT)) return undefined;
  return { ...header.args, events: newEvents.slice(1) };
}

export function createAdvance(newEvents: readonly LocalEvent[]): Update {
  return { payload: { _tag: "upstream-advance", newEvents } };
}
