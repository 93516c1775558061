import { LinealError } from "../errors.js";
import { formatJson } from "../eventlog/json.js";
import { decodeRecord } from "../eventlog/record.js";
import { IdList } from "../eventstream/id-list.js";
import type { Batch } from "../storage/database.js";
import { countOwnEvents } from "../storage/own-rows.js";
import { createIdentityBatch, type LoadedRows } from "../storage/saved-state.js";
import type { Commit } from "../syncstate/pending.js";
import { EMPTY_RANGE, mergeRanges, type Recovery } from "../syncstate/recovery.js";
import type { Json, LogEvent, Snapshot } from "../types.js";
import type { RebuildStart } from "./rebuilder.js";
import type { Replica } from "./replica.js";

/** Implements Store.getRecoverySnapshot. It takes the view before the first event from where a rebuild would. */
export function createRecoverySnapshot(replica: Replica, rebuildStart: RebuildStart): Snapshot {
  const { machine, retained, own, pending, config, unreadUpload } = replica;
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
  const drops = extractDrops(replica, eventById);
  const batch = retained.select(0) ?? { start: machine.cursor, end: machine.cursor, records: [] };
  const discarded = mergeRanges(
    own.discarded,
    unreadUpload
      ? {
          firstSeq: machine.cursor.seq + 1,
          lastSeq: unreadUpload.cursor.seq,
          eventCount: Math.max(unreadUpload.ownEventCount - countOwnEvents(own), 0),
        }
      : EMPTY_RANGE,
  );
  const history = machine.describeHistory(batch, commits[own.events.length - 1]?.record.id ?? "", discarded);
  const { clientId, formerClientId, isChosen, initialView = [] } = config;
  const randomClientId = isChosen ? undefined : clientId;
  return {
    view: JSON.parse(formatJson([...(rebuildStart.cursor.seq === 0 ? rebuildStart.view : initialView)] as Json)),
    pending: [...eventById.values()],
    recovery: { history, groupIds, formerClientId, randomClientId, confirmedCount: own.events.length, drops },
  };
}

/** Returns the drops and refusals whose onOutcome has not completed, and deletes their events from eventById. */
function extractDrops(replica: Replica, eventById: Map<string, LogEvent>) {
  let nextId = "";
  return replica
    .listUnreportedCommits()
    .reverse()
    .flatMap(({ record, resolution }) => {
      if (!resolution || resolution.kind === "confirmed") {
        if (eventById.has(record.id)) nextId = record.id;
        return [];
      }
      eventById.delete(record.id);
      const { event } = record.withClientId(replica.config.clientId);
      return { event, kind: resolution.kind, reason: resolution.reason, nextId };
    })
    .reverse();
}

/** Returns the pending events of start and those of its drops, in commit order. */
export function listStartEvents({ pending = [], recovery }: Snapshot): LogEvent[] {
  const indexById = new Map(pending.map(({ id }, index) => [id, index]));
  const drops = (recovery?.drops ?? []).map(({ event, nextId }) => ({
    event,
    index: indexById.get(nextId) ?? pending.length,
  }));
  // The sort is stable, so a drop precedes the pending event with the same index.
  return [...drops, ...pending.map((event, index) => ({ event, index }))]
    .sort((first, second) => first.index - second.index)
    .map(({ event }) => event);
}

/** Returns the recovery that start begins in an existing storage. It throws unless an earlier release created that. */
export function createMissingRecovery({ recovery, identity }: LoadedRows, start?: Snapshot): Recovery | undefined {
  if (recovery || !start?.recovery) return undefined;
  // Without recoveredIds, the storage may have begun with a recovery of release 0.1.0, whose app must not be locked out.
  if (identity?.recoveredIds)
    throw new LinealError("invalid", "start is a recovery snapshot, but the storage exists and did not begin with one");
  return { ...start.recovery.history, startTime: Date.now() };
}

/**
 * Returns the transaction that adds those commits of a recovery snapshot that the old storage received
 * after replica's storage was created, if one is needed. It also stores addedRecovery.
 */
export function createLateCommitBatch(
  replica: Replica,
  commits: readonly Commit[],
  confirmedCount = 0,
  addedRecovery?: Recovery,
): Batch | undefined {
  const { machine, own, pending } = replica;
  const { recoveredIds } = replica.config;
  if (!machine.recovery || commits.length === 0) return undefined;
  const storedIds = new Set(own.events.map(({ bytes, seq }) => decodeRecord(bytes, seq).id));
  for (const { record } of pending) storedIds.add(record.id);
  const addedIds = new IdList(recoveredIds);
  const isKnown = ({ record }: Commit) => storedIds.has(record.id) || addedIds.has(record.id);
  let startIndex = commits.findLastIndex(isKnown) + 1;
  // The snapshot of a tab with an older reducer lacks the later commits of other tabs, even those before its own.
  if (recoveredIds) startIndex = Math.min(startIndex, confirmedCount);
  // Any event that the old storage has not confirmed may be late. The server recognizes the others as duplicates.
  else if (!addedRecovery && own.discarded.eventCount > 0) startIndex = Math.max(startIndex, confirmedCount);
  const unknownCommits = commits.slice(startIndex).filter((commit) => !isKnown(commit));
  if (unknownCommits.length === 0 && recoveredIds) return undefined;
  for (const { record } of recoveredIds ? unknownCommits : commits) addedIds.append(record.id);
  const droppedIds = new Set(replica.getDevice().drops.map(({ id }) => id));
  const lateCommits = unknownCommits.filter(({ record }) => !droppedIds.has(record.id));
  const batch = createIdentityBatch({ recoveredIds: addedIds.ranges }, lateCommits);
  if (addedRecovery) batch.append.recovery = [JSON.stringify([addedRecovery])];
  return batch;
}
