import type { Store, StoreOptions } from "../api.js";
import { LinealError, wrapError } from "../errors.js";
import { type Cursor, getStartCursor, parseCursor } from "../eventlog/cursor.js";
import { createValidRecord, validateName, validatePositiveInteger } from "../eventlog/validate.js";
import { type Batch, type Database, QuotaError } from "../storage/database.js";
import { encodeInitialRows, type Identity, SavedState } from "../storage/saved-state.js";
import type { Commit } from "../syncstate/pending.js";
import { DEFAULT_REDUCER_VERSION } from "../syncstate/rebuild.js";
import { normalizeEntries } from "../syncstate/values.js";
import { Endpoint } from "../transport/endpoint.js";
import { RemoteLog } from "../transport/remote-log.js";
import type { Json, Untyped } from "../types.js";
import { waitForAbandonment } from "./abandon.js";
import { adoptIdentity, createRandomId, markCopyableCommit } from "./identity.js";
import { EventMarks } from "./marks.js";
import { findNewerVersion } from "./newer-tabs.js";
import { openInOrder } from "./open-order.js";
import { DEFAULT_RECOVERY_SIZE } from "./own-log.js";
import { Rebuilder, type RebuildStart } from "./rebuilder.js";
import {
  createLateCommitBatch,
  createMissingRecovery,
  listStartEvents,
  mergeRecoveredIds,
} from "./recovery-snapshot.js";
import { Replica } from "./replica.js";
import { DEFAULT_RETAINED_SIZE } from "./retained.js";
import { DeviceRuntime } from "./runtime.js";
import { LocalStore } from "./store.js";

/** Loads a store from its storage and starts to sync in the background. It does not wait for the network. */
export async function openStore<Events = Untyped, Values = Untyped>(
  options: StoreOptions<Events, Values>,
): Promise<Store<Events, Values>> {
  // The type parameters constrain only the app; the implementation handles any JSON.
  const load = () => openRuntime(options as unknown as StoreOptions);
  // Two tabs that read the storage concurrently would both add the late commits of a recovery.
  const locks = options.start?.recovery && globalThis.navigator?.locks;
  const open = async () => (locks ? locks.request(`lineal-recovery:${options.storeId}`, load) : load());
  const { isExclusive, tabGroupName } = options.storage ?? {};
  const storageKey = JSON.stringify([options.storeId, tabGroupName]);
  const runtime = await (isExclusive || tabGroupName !== undefined ? openInOrder(storageKey, open) : open());
  return new LocalStore(runtime, `${createRandomId()}.`) as unknown as Store<Events, Values>;
}

async function openRuntime(options: StoreOptions): Promise<DeviceRuntime> {
  const { storeId, retainedSize = DEFAULT_RETAINED_SIZE, reduce, rebase } = options;
  const reducerVersion = validatePositiveInteger("reducerVersion", options.reducerVersion ?? DEFAULT_REDUCER_VERSION);
  if (options.minSnapshotBacklog !== Infinity)
    validatePositiveInteger("minSnapshotBacklog", options.minSnapshotBacklog ?? 1);
  const endpoint = new Endpoint(storeId, options.server);
  const { initialRows, start, recoveredCommits } = await parseStart(options, reducerVersion).catch((error) => {
    throw wrapError("invalid", "the option start", error);
  });
  let database: Database | undefined;
  let runtime: DeviceRuntime | undefined;
  // One task can call a function of the app for thousands of events.
  const addHeartbeat = <Values extends unknown[], Result>(callback: ((...values: Values) => Result) | undefined) =>
    callback && database?.tabs
      ? (...values: Values) => {
          runtime?.sendHeartbeat();
          return callback(...values);
        }
      : callback;
  const term = new AbortController();
  try {
    await waitForAbandonment(storeId);
    database = await options.storage.open(initialRows);
    await database.tabs?.announceVersion(reducerVersion);
    // Once this tab is the owner, no checkpoint can follow its first read.
    const isOwner = (await database.tabs?.acquire("if_free", term)) ?? true;
    const state = new SavedState(database, retainedSize);
    const rows = await state.runTransaction([], undefined, false);
    if (!rows.identity || rows.view.length === 0) throw new Error("the device row or the view is missing");
    const addedRecovery = createMissingRecovery(rows, options.start);
    // A suspended former owner neither holds the ownership nor waits for it, and may push as soon as it resumes.
    const isOnlyTab = isOwner && ((await database.tabs?.listVersions())?.length ?? 0) <= 1;
    const identity = await adoptIdentity(state, rows.identity, options, isOnlyTab);
    const { recoverySize = Math.max(DEFAULT_RECOVERY_SIZE, retainedSize), recoveryTimeoutMs } = options;
    const marks = new EventMarks();
    const skipEvent: StoreOptions["skipEvent"] = (event, error) =>
      options.skipEvent?.(event, error) || marks.passEvent(event.seq, error);
    const config = {
      ...identity,
      reduce: addHeartbeat(reduce),
      rebase: addHeartbeat(rebase),
      skipEvent,
      recoveryTimeoutMs,
    };
    const replica = new Replica(config, retainedSize, reducerVersion, recoverySize);
    replica.applyRows(
      {
        ...rows,
        recovery: rows.recovery ?? addedRecovery,
        pending: rows.pending.map((row) => markCopyableCommit(row, identity)),
      },
      () => {},
    );
    let { claimedVersion = DEFAULT_REDUCER_VERSION } = rows;
    const lateBatch = createLateCommitBatch(replica, recoveredCommits, options.start, addedRecovery);
    // The owner reads no recovery that another tab adds, so it would drop the events that must wait.
    if (addedRecovery && !isOnlyTab && lateBatch?.append.pending?.length)
      throw new LinealError("invalid", "the storage is open without the recovery of start; close its other tabs");
    const newerVersion = await findNewerVersion(database, replica.pending, reducerVersion, options.start?.recovery);
    if (lateBatch) {
      // An older owner must stop in the transaction in which it reads the commits.
      if (newerVersion && lateBatch.append.pending?.length) lateBatch.append.versions = [String(newerVersion)];
      // At a full quota the store must still open, unless it would lack a commit.
      await database.runBatch(lateBatch).catch((error) => {
        if (!(error instanceof QuotaError) || lateBatch.append.pending?.length) throw error;
      });
      const addedRows = await state.runTransaction([], undefined, false);
      replica.applyRows(addedRows, () => {});
      claimedVersion = addedRows.claimedVersion ?? claimedVersion;
    }
    const rebuilder = new Rebuilder(replica, new RemoteLog(endpoint), chooseRebuildStart(start, identity, replica));
    runtime = new DeviceRuntime(options, endpoint, replica, rebuilder, marks, state, isOwner ? term : undefined);
    if (newerVersion > reducerVersion) runtime.saver.checkVersion(newerVersion);
    else if (database.tabs && claimedVersion !== reducerVersion) runtime.saver.claimVersion();
    return runtime;
  } catch (error) {
    term.abort();
    await database?.close();
    throw wrapError("storage", `open the storage of store "${storeId}"`, error);
  }
}

/** The confirmed part of the option start. */
interface StartView {
  readonly cursor: Cursor;
  readonly view: (readonly [string, Json])[];
  readonly reducerVersion: number | undefined;
}

/**
 * An app may still pass the view that its previous reducer built, so start must name the current version,
 * unless it precedes all events. One after the replica's cursor would make the callbacks skip events.
 */
function chooseRebuildStart(start: StartView, { storeId, initialView = [] }: Identity, replica: Replica): RebuildStart {
  const isUsable = start.reducerVersion
    ? start.reducerVersion === replica.reducerVersion && start.cursor.seq <= replica.machine.cursor.seq
    : start.cursor.seq === 0 && start.view.length > 0;
  return isUsable ? start : { cursor: getStartCursor(storeId), view: initialView };
}

async function parseStart(
  { storeId, clientId: chosenClientId, start = {} }: StoreOptions,
  reducerVersion: number,
): Promise<{ initialRows: Batch["append"]; start: StartView; recoveredCommits: Commit[] }> {
  const clientId = chosenClientId ?? createRandomId();
  validateName("clientId", clientId);
  const { history, formerClientId, randomClientId, drops = [] } = start.recovery ?? {};
  const groupIds = new Map(start.recovery?.groupIds);
  const ids = new Set<string>();
  const pending = listStartEvents(start).map(({ id, type, conflictKeys, dataJson, clientId: author }) => {
    validateName("event id", id);
    if (author !== clientId)
      throw new Error(`event "${id}" belongs to client "${author}", but clientId is "${clientId}"`);
    if (ids.has(id)) throw new Error(`event "${id}" appears twice`);
    ids.add(id);
    const groupId = groupIds.get(id);
    return {
      record: createValidRecord(clientId, id, { type, conflictKeys, dataJson }),
      metadata: groupId ? { groupId } : {},
    };
  });
  const view = normalizeEntries(start.view);
  const cursor = start.cursor ? parseCursor(start.cursor) : getStartCursor(storeId);
  const viewVersion = validatePositiveInteger("start.reducerVersion", start.reducerVersion ?? reducerVersion);
  const recoveredIds = mergeRecoveredIds(start);
  const isChosen = clientId === chosenClientId && clientId !== randomClientId;
  const identity = { storeId, clientId, isChosen, formerClientId, recoveredIds: recoveredIds.ranges };
  const deferred = drops.map(({ event, kind, reason }) => ({ id: event.id, kind, reason, seq: 0 }));
  const droppedIds = new Set(deferred.map(({ id }) => id));
  const initialRows = await encodeInitialRows(identity, cursor, view, pending, viewVersion, deferred);
  if (history) initialRows.recovery = [JSON.stringify([{ ...history, startTime: Date.now() }])];
  return {
    initialRows,
    start: { cursor, view, reducerVersion: start.reducerVersion },
    recoveredCommits: history ? pending.filter(({ record }) => !droppedIds.has(record.id)) : [],
  };
}
