// Repairs the databases of a leader that has started and serves no session yet.
import { LinealError } from "@lineal/client";
import { Eventlog } from "@livestore/common/leader-thread";
import { EventSequenceNumber, type LiveStoreEvent, SystemTables } from "@livestore/common/schema";
import { Cause, Effect } from "@livestore/utils/effect";
import { type EventType, needsChangeset, readChangesets } from "./changesets.js";
import type { LocalEvent, SeqNum, Update } from "./handshake.js";
import { type Leader, readEventsAfter } from "./local-log.js";
import type { Transactions } from "./transactions.js";

const { EVENTLOG_META_TABLE, SESSION_CHANGESET_META_TABLE } = SystemTables;
const { isGreaterThan, isGreaterThanOrEqual, nextPair, ROOT } = EventSequenceNumber.Client;

/** Returns the update for a session that has read the state database before its repair, if there was one. */
export function recoverDatabases(
  leader: Leader,
  transactions: Transactions,
  reportError: (error: unknown) => void,
): Update | undefined {
  return Effect.gen(function* () {
    const syncState = yield* leader.syncProcessor.syncState.get;
    const { pending, upstreamHead } = syncState;
    transactions.begin();
    const gapStart = renumberEvents(leader, pending, upstreamHead);
    const update = isStateStale(leader, gapStart) ? yield* repairState(leader) : undefined;
    transactions.commit();
    if (gapStart || update) {
      // The leader's push queue holds the same objects as syncState.
      const stored = readEventsAfter(leader, upstreamHead.global);
      for (const [index, { seqNum, parentSeqNum, meta }] of stored.entries()) {
        Object.assign(pending[index] as object, { seqNum, parentSeqNum, meta });
      }
      Object.assign(syncState, { localHead: Eventlog.getClientHeadFromDb(leader.dbEventlog) });
    }
    if (gapStart) {
      const message = `the local log lacked pending events after seq ${gapStart.global}; the later ones were renumbered`;
      reportError(new LinealError("invalid", message));
    }
    return update;
  }).pipe(
    Effect.catchAllCause((cause) => {
      transactions.recordFailure(Cause.squash(cause));
      transactions.rollback();
      return Effect.succeed(undefined);
    }),
    Effect.runSync,
  );
}

/** Closes the gaps that a rebase left under release 0.2.0, and returns the number before the first one. */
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

/** Reports whether the state has renumbered events, or the leader stopped between the commits of its two databases. */
function isStateStale({ dbEventlog, dbState, schema }: Leader, gapStart: SeqNum | undefined): boolean {
  const [stateHead] = dbState.select<SeqNum>(
    `SELECT seqNumGlobal AS global, seqNumClient AS client, seqNumRebaseGeneration AS rebaseGeneration
     FROM ${SESSION_CHANGESET_META_TABLE} ORDER BY 1 DESC, 2 DESC LIMIT 1`,
  );
  if (stateHead && isGreaterThan(stateHead, gapStart ?? Eventlog.getClientHeadFromDb(dbEventlog))) return true;
  const { global, client } = stateHead ?? ROOT;
  const laterTypes = dbEventlog.select<EventType>(
    `SELECT DISTINCT name, schemaHash FROM ${EVENTLOG_META_TABLE}
     WHERE (seqNumGlobal, seqNumClient) > (${global}, ${client})`,
  );
  const isMaterialized = (type: EventType) => needsChangeset(schema, type);
  if (!laterTypes.some(isMaterialized)) return false;
  // A page of unknown events or a manual migration leaves a complete state without any changeset.
  return !!stateHead || (laterTypes.every(isMaterialized) && schema.state.sqlite.migrations.strategy !== "manual");
}

/** Reverts the state's changesets, which cover every event that was unconfirmed, and applies the log again. */
function repairState(leader: Leader): Effect.Effect<Update, unknown> {
  return Effect.gen(function* () {
    const { dbState, schema } = leader;
    const isKnown = ({ name }: LocalEvent) => schema.eventsDefsMap.has(name);
    const rollbackEvents = readChangesets(dbState);
    for (const { meta } of [...rollbackEvents].reverse()) {
      const changeset = meta.sessionChangeset;
      if (changeset._tag === "sessionChangeset") dbState.makeChangeset(changeset.data).invert().apply();
    }
    dbState.execute(`DELETE FROM ${SESSION_CHANGESET_META_TABLE}`);
    const start = rollbackEvents[0]?.seqNum ?? ROOT;
    const newEvents = readEventsAfter(leader, start.global - 1).filter(({ seqNum }) =>
      isGreaterThanOrEqual(seqNum, start),
    );
    for (const event of newEvents.filter(isKnown)) yield* leader.materializeEvent(event, { skipEventlog: true });
    return { payload: { _tag: "upstream-rebase", rollbackEvents, newEvents } };
  });
}
