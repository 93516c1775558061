import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { advanceOverRecords } from "../../src/eventlog/batch.js";
import { concatenateBytes } from "../../src/eventlog/bytes.js";
import { advanceCursor, getHash, getStartCursor } from "../../src/eventlog/cursor.js";
import type { LogRecord } from "../../src/eventlog/record.js";
import type { Subscription } from "../../src/eventlog/subscription.js";
import { Update } from "../../src/generated/lineal/v1/sync_encode_pb.js";
import {
  ChangeKind,
  type Frame,
  type ServerMessage,
  type TopicsRequest,
} from "../../src/generated/lineal/v1/sync_pb.js";

export interface ExcerptOptions {
  readonly isCatchUp?: boolean;
  readonly isPartial?: boolean;
  readonly isDamaged?: boolean;
  /** Includes the events that the subscription does not select. */
  readonly isUnfiltered?: boolean;
}

/** Returns what a node sends of the events startSeq + 1 to endSeq of log. */
export function encodeExcerpt(
  storeId: string,
  log: readonly LogRecord[],
  subscription: Subscription,
  [startSeq, endSeq]: readonly [number, number],
  { isCatchUp = false, isPartial = false, isDamaged = false, isUnfiltered = false }: ExcerptOptions = {},
): Frame {
  const maskAt = (seq: number) =>
    subscription.rebindCursor(advanceOverRecords(getStartCursor(storeId), log.slice(0, seq)), undefined);
  const records = log
    .slice(startSeq, endSeq)
    .map((record, index) => record.withSeq(startSeq + index + 1))
    .filter((record) => isUnfiltered || subscription.selectsRecord(record));
  const skipCounts = records.map(({ seq }, index) => BigInt(seq - (records[index - 1]?.seq ?? startSeq) - 1));
  const [lists, positions, headHash] = [new BinaryWriter(), new BinaryWriter(), getHash(maskAt(endSeq))];
  for (const { topics } of records.some((record) => record.topics.length > 0) ? records : []) {
    lists.uint32(topics.length);
    for (const topic of topics) lists.string(topic);
  }
  for (const value of [startSeq, ...skipCounts, endSeq]) positions.uint64(value);
  positions.raw(new BinaryWriter().fixed64(headHash).finish().slice().reverse());
  const [bytes, topicLists] = [concatenateBytes(records.map((record) => record.bytes)), lists.finish()];
  const hash = getHash(advanceCursor(maskAt(startSeq), concatenateBytes([bytes, topicLists, positions.finish()]), 0));
  const data = Update.encode({
    resetTerm: 0n,
    changes:
      records.length > 0
        ? [{ kind: ChangeKind.CONFIRM_RECORDS, ref: 0n, count: 0, replacedRef: 0n, records: bytes }]
        : [],
    headSeq: BigInt(endSeq),
    headHash,
    revision: 0n,
    metadata: new Uint8Array(),
    excerpt: {
      startSeq: BigInt(startSeq),
      skipCounts,
      topicLists,
      deliveryHash: hash ^ BigInt(isDamaged),
      isCatchUp,
      isPartial,
    },
  }).finish();
  return { encoding: 0, structuredSize: 0, plainSize: 0, data };
}

/** Returns a node's answer to request, up to endSeq. */
export function listTopics(
  log: readonly LogRecord[],
  request: TopicsRequest,
  endSeq = log.length,
): NonNullable<ServerMessage["body"]> {
  const lists = log
    .map(({ clientId, topics }, index) => ({ clientId, seq: BigInt(index + 1), topics: [...topics] }))
    .slice(Number(request.afterSeq), endSeq)
    .filter(({ clientId, topics }) => clientId === request.clientId && topics.length > 0);
  return { $case: "topicLists", value: { endSeq: BigInt(endSeq), lists } };
}
