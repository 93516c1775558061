import { decodeRecord } from "../eventlog/record.js";
import type { Commit } from "../syncstate/pending.js";
import type { LogEvent, Snapshot } from "../types.js";
import type { Replica } from "./replica.js";

/** Implements Store.getRecoverySnapshot. */
export function createRecoverySnapshot({ machine, retained, own, pending, config }: Replica): Snapshot {
  const commits = [
    ...own.events.map(({ bytes, seq, groupId }) => ({ record: decodeRecord(bytes, seq), metadata: { groupId } })),
    ...pending,
  ];
  const eventById = new Map<string, LogEvent>();
  const groupIds: [string, string][] = [];
  for (const { record, metadata } of commits) {
    if (!eventById.has(record.id)) eventById.set(record.id, record.withClientId(config.clientId).event);
    if (metadata.groupId) groupIds.push([record.id, metadata.groupId]);
  }
  const batch = retained.select(0) ?? { start: machine.cursor, end: machine.cursor, records: [] };
  const history = machine.describeHistory(batch, own.discarded);
  return { pending: [...eventById.values()], recovery: { history, groupIds, formerClientId: config.formerClientId } };
}

/** Returns those commits of a recovery snapshot that the old storage received after replica's storage was created. */
export function selectLateCommits(replica: Replica, commits: readonly Commit[]): Commit[] {
  const { machine, own, pending } = replica;
  if (!machine.recovery || commits.length === 0) return [];
  const storedIds = new Set(own.events.map(({ bytes, seq }) => decodeRecord(bytes, seq).id));
  for (const { record } of pending) storedIds.add(record.id);
  const startIndex = commits.findLastIndex(({ record }) => storedIds.has(record.id)) + 1;
  // The snapshot precedes all events that the storage retains.
  if (startIndex === 0 && own.discarded.eventCount > 0) return [];
  const droppedIds = new Set(replica.getDevice().drops.map(({ id }) => id));
  return commits.slice(startIndex).filter(({ record }) => !droppedIds.has(record.id));
}
