import { LinealError } from "../errors.js";
import { formatJson } from "../eventlog/json.js";
import { decodeRecord } from "../eventlog/record.js";
import { IdList } from "../eventstream/id-list.js";
import type { Batch } from "../storage/database.js";
import { createIdentityBatch, type Identity, type LoadedRows } from "../storage/saved-state.js";
import type { Commit } from "../syncstate/pending.js";
import type { Recovery } from "../syncstate/recovery.js";
import type { Json, LogEvent, Snapshot } from "../types.js";
import type { RebuildStart } from "./rebuilder.js";
import type { Replica } from "./replica.js";

/** Implements Store.getRecoverySnapshot. It takes the view before the first event from where a rebuild would. */
export function createRecoverySnapshot(replica: Replica, rebuildStart: RebuildStart, tabGroupName?: string): Snapshot {
  const { machine, retained, own, pending, config } = replica;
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
  const history = machine.describeHistory(batch, commits[own.events.length - 1]?.record.id ?? "", own.discarded);
  const { clientId, formerClientId, isChosen, initialView = [] } = config;
  const randomClientId = isChosen ? undefined : clientId;
  const confirmedCount = own.events.length;
  const knownIds = [...new IdList(replica.recoveredIds).toArray(), ...replica.getDevice().drops.map(({ id }) => id)];
  const resolvedIds = [...new Set(knownIds)].filter((id) => !eventById.has(id));
  return {
    view: JSON.parse(formatJson([...(rebuildStart.cursor.seq === 0 ? rebuildStart.view : initialView)] as Json)),
    pending: [...eventById.values()],
    recovery: { history, groupIds, formerClientId, randomClientId, confirmedCount, drops, resolvedIds, tabGroupName },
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

/** Adds to recoveredIds the events of a recovery snapshot, also those that must not become pending. */
export function mergeRecoveredIds(start: Snapshot, recoveredIds?: Identity["recoveredIds"]): IdList {
  const merged = new IdList(recoveredIds);
  if (!start.recovery) return merged;
  const newIds = new Set([...listStartEvents(start).map(({ id }) => id), ...(start.recovery.resolvedIds ?? [])]);
  for (const id of merged.toArray()) newIds.delete(id);
  for (const id of newIds) merged.append(id);
  return merged;
}

/**
 * Returns the transaction that adds those commits of start that neither replica's storage nor one of its
 * predecessors has had, if one is needed. It also stores addedRecovery.
 */
export function createLateCommitBatch(
  replica: Replica,
  commits: readonly Commit[],
  start: Snapshot | undefined,
  addedRecovery?: Recovery,
): Batch | undefined {
  const { machine, own, pending, recoveredIds } = replica;
  if (!machine.recovery || !start?.recovery || (commits.length === 0 && !recoveredIds)) return undefined;
  const { confirmedCount = 0 } = start.recovery;
  const addedIds = new IdList(recoveredIds);
  const knownIds = new Set(addedIds.toArray());
  for (const { bytes, seq } of own.events) knownIds.add(decodeRecord(bytes, seq).id);
  for (const { record } of pending) knownIds.add(record.id);
  const isKnown = ({ record }: Commit) => knownIds.has(record.id);
  let startIndex = 0;
  if (!recoveredIds) {
    startIndex = commits.findLastIndex(isKnown) + 1;
    // Any event that the old storage has not confirmed may be late. The server recognizes the others as duplicates.
    if (!addedRecovery && own.discarded.eventCount > 0) startIndex = Math.max(startIndex, confirmedCount);
  } else if (machine.recovery.state.discarded.lastSeq > 0) {
    // An earlier snapshot begins with events that are counted as discarded. They must not follow their successors.
    startIndex = Math.min(Math.max(commits.findIndex(isKnown), 0), confirmedCount);
  }
  const mergedIds = mergeRecoveredIds(start, recoveredIds);
  if (mergedIds.size === addedIds.size) return undefined;
  for (const { id } of replica.getDevice().drops) knownIds.add(id);
  const lateCommits = commits.slice(startIndex).filter((commit) => !isKnown(commit));
  const batch = createIdentityBatch({ recoveredIds: mergedIds.ranges }, lateCommits);
  if (addedRecovery) batch.append.recovery = [JSON.stringify([addedRecovery])];
  return batch;
}
