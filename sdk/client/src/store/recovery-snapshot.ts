import { decodeRecord } from "../eventlog/record.js";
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
