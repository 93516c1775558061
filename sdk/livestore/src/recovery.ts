// Repairs the databases of a leader that has started and serves no session yet.
import { LinealError } from "@lineal/client";
import { Eventlog, LeaderThreadCtx } from "@livestore/common/leader-thread";
import { EventSequenceNumber, type LiveStoreEvent, SystemTables } from "@livestore/common/schema";
import { Effect } from "@livestore/utils/effect";
import { type EventType, needsChangeset, readAnnotatedSuffix, readChangesets, revertChangesets } from "./changesets.js";
import { deriveNonce, getNonce } from "./confirmations.js";
import type { LocalEvent, SeqNum } from "./handshake.js";
import { isSameEvent, type Leader, readEventsAfter } from "./local-log.js";
import type { Transactions } from "./transactions.js";

const { EVENTLOG_META_TABLE, SESSION_CHANGESET_META_TABLE } = SystemTables;
const { isGreaterThan, isGreaterThanOrEqual, nextPair, ROOT } = EventSequenceNumber.Client;

/** Call it after prepareState. */
export function recoverDatabases(
  leader: Leader,
  transactions: Transactions,
  reportError: (error: unknown) => void,
): Effect.Effect<void, unknown> {
  return Effect.gen(function* () {
    const syncState = yield* leader.syncProcessor.syncState.get;
    const { pending, upstreamHead } = syncState;
    transactions.begin();
    const withoutNonce = pending.filter((event) => event.seqNum.client === 0 && !getNonce(event));
    for (const event of withoutNonce) deriveNonce(event);
    yield* Effect.provideService(Eventlog.updateSyncMetadata(withoutNonce), LeaderThreadCtx, leader);
    const gapStart = renumberEvents(leader, pending, upstreamHead);
    if (isStateStale(leader, gapStart)) yield* repairState(leader);
    transactions.commit();
    // The leader's push queue holds the same objects as syncState.
    const stored = readEventsAfter(leader, upstreamHead.global);
    for (const [index, { name, args, seqNum, parentSeqNum, meta }] of stored.entries()) {
      Object.assign(pending[index] as object, { name, args, seqNum, parentSeqNum, meta });
    }
    Object.assign(syncState, { localHead: Eventlog.getClientHeadFromDb(leader.dbEventlog) });
    if (gapStart) {
      const message = `the local log lacked pending events after seq ${gapStart.global}; the later ones were renumbered`;
      reportError(new LinealError("invalid", message));
    }
  });
}

/** Closes the gaps that a rebase leaves without LeaderGuard, and returns the number before the first one. */
function renumberEvents(
  { dbEventlog }: Leader,
  pending: readonly LiveStoreEvent.Client.Encoded[],
  upstreamHead: SeqNum,
): SeqNum | undefined {
  let gapStart: SeqNum | undefined;
  let head = upstreamHead;
  for (const { seqNum: old } of pending) {
    const { rebaseGeneration } = old;
    const { seqNum, parentSeqNum } = nextPair({ seqNum: head, isClient: old.client > 0, rebaseGeneration });
    if (old.global !== seqNum.global || old.client !== seqNum.client) {
      gapStart ??= head;
      // The numbers are negative at first, because a new number can equal the old one of a later row.
      dbEventlog.execute(
        `UPDATE ${EVENTLOG_META_TABLE} SET seqNumGlobal = ${-1 - seqNum.global}, seqNumClient = ${seqNum.client},
         parentSeqNumGlobal = ${parentSeqNum.global}, parentSeqNumClient = ${parentSeqNum.client},
         parentSeqNumRebaseGeneration = ${parentSeqNum.rebaseGeneration}
         WHERE seqNumGlobal = ${old.global} AND seqNumClient = ${old.client}`,
      );
    }
    head = seqNum;
  }
  if (gapStart) {
    dbEventlog.execute(`UPDATE ${EVENTLOG_META_TABLE} SET seqNumGlobal = -1 - seqNumGlobal WHERE seqNumGlobal < 0`);
  }
  return gapStart;
}

function readStateHead({ dbState }: Leader): SeqNum | undefined {
  return dbState.select<SeqNum>(
    `SELECT seqNumGlobal AS global, seqNumClient AS client, seqNumRebaseGeneration AS rebaseGeneration
     FROM ${SESSION_CHANGESET_META_TABLE} ORDER BY 1 DESC, 2 DESC LIMIT 1`,
  )[0];
}

function readTypesAfter({ dbEventlog }: Leader, { global, client }: SeqNum): readonly EventType[] {
  return dbEventlog.select<EventType>(
    `SELECT DISTINCT name, schemaHash FROM ${EVENTLOG_META_TABLE}
     WHERE (seqNumGlobal, seqNumClient) > (${global}, ${client})`,
  );
}

/** Returns the event at start and the later ones. */
function readEventsFrom(leader: Leader, start: SeqNum): readonly LocalEvent[] {
  return readEventsAfter(leader, start.global - 1).filter(({ seqNum }) => isGreaterThanOrEqual(seqNum, start));
}

/** Reports whether the state has renumbered events, or the leader stopped between the commits of its two databases. */
function isStateStale(leader: Leader, gapStart: SeqNum | undefined): boolean {
  const { dbEventlog, schema } = leader;
  const stateHead = readStateHead(leader);
  // A manual migration leaves a complete state without any changeset.
  if (!stateHead) return false;
  return (
    isGreaterThan(stateHead, gapStart ?? Eventlog.getClientHeadFromDb(dbEventlog)) ||
    readTypesAfter(leader, stateHead).some((type) => needsChangeset(schema, type)) ||
    hasMissedRebase(leader)
  );
}

function hasMissedRebase(leader: Leader): boolean {
  const applied = readAnnotatedSuffix(leader.dbState).filter(({ seqNum }) => isGreaterThan(seqNum, ROOT));
  const stored = applied[0] ? readEventsFrom(leader, applied[0].seqNum) : [];
  return applied.some((event, index) => !isSameEvent(event, stored[index]));
}

/** Reverts the state's changesets, which cover every event that was unconfirmed, and applies the log again. */
function repairState(leader: Leader): Effect.Effect<void, unknown> {
  return Effect.gen(function* () {
    const { dbState, schema } = leader;
    const isKnown = ({ name }: LocalEvent) => schema.eventsDefsMap.has(name);
    const rollbackEvents = readChangesets(dbState);
    revertChangesets(dbState, rollbackEvents);
    dbState.execute(`DELETE FROM ${SESSION_CHANGESET_META_TABLE}`);
    const newEvents = readEventsFrom(leader, rollbackEvents[0]?.seqNum ?? ROOT);
    for (const event of newEvents.filter(isKnown)) yield* leader.materializeEvent(event, { skipEventlog: true });
  });
}
