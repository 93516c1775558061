import type { Store, StoreOptions } from "../api.js";
import { createController, IS_REACT_NATIVE } from "../async.js";
import { wrapError } from "../errors.js";
import { type Cursor, getStartCursor, parseCursor } from "../eventlog/cursor.js";
import { getFirstCursor, parseTopics, type Subscription } from "../eventlog/subscription.js";
import { createValidRecord, validateName, validatePositiveInteger } from "../eventlog/validate.js";
import { createMissingError, platform } from "../platform.js";
import { QueryEngine, validateIndexes } from "../query/engine.js";
import { type Batch, type Database, ignoreQuotaError } from "../storage/database.js";
import { encodeInitialRows, type Identity, SavedState } from "../storage/saved-state.js";
import { isLegacyId } from "../syncstate/event-ids.js";
import { DEFAULT_REDUCER_VERSION } from "../syncstate/rebuild.js";
import { normalizeEntries } from "../syncstate/values.js";
import { Endpoint } from "../transport/endpoint.js";
import { RemoteLog } from "../transport/remote-log.js";
import type { Json, Untyped } from "../types.js";
import { validateContactInterval } from "./contact-interval.js";
import { checkIdentity, createRandomId, hasRandomClientId } from "./identity.js";
import { EventMarks } from "./marks.js";
import { findNewerVersion } from "./newer-tabs.js";
import { openInOrder } from "./open-order.js";
import { DEFAULT_RECOVERY_SIZE } from "./own-log.js";
import { Rebuilder, type RebuildStart } from "./rebuilder.js";
import { Replica } from "./replica.js";
import { DEFAULT_RETAINED_SIZE } from "./retained.js";
import { DeviceRuntime } from "./runtime.js";
import { LocalStore } from "./store.js";
import { checkTopicOptions } from "./switcher.js";

/** Loads a store from its storage and starts to sync in the background. It does not wait for the network. */
export async function openStore<Events = Untyped, Values = Untyped>(
  options: StoreOptions<Events, Values>,
): Promise<Store<Events, Values>> {
  // The type parameters constrain only the app; the implementation handles any JSON.
  const open = () => openRuntime(options as unknown as StoreOptions);
  const { isExclusive, tabGroupName } = options.storage ?? {};
  const storageKey = JSON.stringify([options.storeId, tabGroupName]);
  const { runtime, queries } = await (isExclusive || tabGroupName !== undefined
    ? openInOrder(storageKey, open)
    : open());
  return new LocalStore(runtime, queries) as unknown as Store<Events, Values>;
}

async function openRuntime(options: StoreOptions): Promise<{ runtime: DeviceRuntime; queries: QueryEngine }> {
  const { storeId, retainedSize = DEFAULT_RETAINED_SIZE, reduce, rebase } = options;
  const reducerVersion = validatePositiveInteger("reducerVersion", options.reducerVersion ?? DEFAULT_REDUCER_VERSION);
  if (options.minSnapshotBacklog !== Infinity)
    validatePositiveInteger("minSnapshotBacklog", options.minSnapshotBacklog ?? 1);
  validateContactInterval(options.contactIntervalMs ?? 0);
  const { isViewShared = options.minSnapshotBacklog !== undefined, minSnapshotBacklog } = options;
  if (IS_REACT_NATIVE && isViewShared && minSnapshotBacklog !== Infinity && !platform.canDecodeSnapshots())
    throw createMissingError("DecompressionStream or crypto.subtle, which snapshots need");
  // The first commit would otherwise be the first to fail.
  createRandomId();
  const indexes = validateIndexes(options.indexes);
  const endpoint = new Endpoint(storeId, options.server);
  const clientId = options.clientId ?? createRandomId();
  validateName("clientId", clientId);
  const subscription =
    options.topics === undefined || options.topics === null ? undefined : parseTopics(options.topics, [clientId]);
  if (subscription) checkTopicOptions(options);
  const { initialRows, start } = await parseStart(options, reducerVersion, clientId, subscription).catch((error) => {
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
  const term = createController();
  try {
    database = await options.storage.open(initialRows);
    await database.tabs?.announceVersion(reducerVersion);
    // Once this tab is the owner, no checkpoint can follow its first read.
    const isOwner = (await database.tabs?.acquire("if_free", term)) ?? true;
    const state = new SavedState(database, retainedSize);
    const rows = await state.runTransaction([], undefined, false);
    if (!rows.identity || rows.view.length === 0) throw new Error("the device row or the view is missing");
    const { identity } = rows;
    checkIdentity(identity, options);
    const { recoverySize = Math.max(DEFAULT_RECOVERY_SIZE, retainedSize) } = options;
    const marks = new EventMarks();
    const skipEvent: StoreOptions["skipEvent"] = (event, error) =>
      options.skipEvent?.(event, error) || marks.passEvent(event.seq, error);
    const config = {
      ...identity,
      isCopyable: hasRandomClientId(identity) ? isLegacyId : undefined,
      reduce: addHeartbeat(reduce),
      rebase: addHeartbeat(rebase),
      skipEvent,
      getTime: () => performance.now(),
    };
    const replica = new Replica(config, retainedSize, reducerVersion, recoverySize);
    replica.applyRows(rows, () => {});
    const lacksTopics = () => options.topics !== undefined && subscription?.topicKey !== replica.requested?.topicKey;
    if (lacksTopics()) {
      // A store must open at a full quota, so that its uploads can free space.
      await state.saveTopics(subscription?.topics ?? null).catch(ignoreQuotaError);
      replica.applyRows(await state.runTransaction([], undefined, true), () => {});
    }
    const queries = new QueryEngine(replica, indexes);
    await queries.prepareQueries();
    const { claimedVersion = DEFAULT_REDUCER_VERSION } = rows;
    const newerVersion = await findNewerVersion(database, replica.pending, reducerVersion);
    const rebuilder = new Rebuilder(replica, new RemoteLog(endpoint), chooseRebuildStart(start, identity, replica));
    runtime = new DeviceRuntime(options, endpoint, replica, rebuilder, marks, state, isOwner ? term : undefined);
    if (newerVersion > reducerVersion) runtime.saver.checkVersion(newerVersion);
    else if (database.tabs && claimedVersion !== reducerVersion) runtime.saver.claimVersion();
    if (lacksTopics()) runtime.retryTopics(subscription?.topics ?? null);
    return { runtime, queries };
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
  clientId: string,
  subscription: Subscription | undefined,
): Promise<{ initialRows: Batch["append"]; start: StartView }> {
  const ids = new Set<string>();
  const pending = (start.pending ?? []).map(({ id, type, conflictKeys, topics, dataJson, clientId: author }) => {
    validateName("event id", id);
    if (author !== clientId)
      throw new Error(`event "${id}" belongs to client "${author}", but clientId is "${clientId}"`);
    if (ids.has(id)) throw new Error(`event "${id}" appears twice`);
    ids.add(id);
    return { record: createValidRecord(clientId, id, { type, conflictKeys, topics, dataJson }), metadata: {} };
  });
  const view = normalizeEntries(start.view);
  const cursor = start.cursor ? parseCursor(start.cursor) : getStartCursor(storeId);
  const viewVersion = validatePositiveInteger("start.reducerVersion", start.reducerVersion ?? reducerVersion);
  const identity = { storeId, clientId, isChosen: clientId === chosenClientId, topics: subscription?.topics };
  const initialRows = await encodeInitialRows(
    identity,
    subscription ? getFirstCursor(storeId, subscription) : cursor,
    view,
    pending,
    viewVersion,
    subscription,
  );
  return { initialRows, start: { cursor, view, reducerVersion: start.reducerVersion } };
}
