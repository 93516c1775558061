import { base64Encode } from "@bufbuild/protobuf/wire";
import type { Store, StoreOptions } from "../api.js";
import { LinealError, wrapError } from "../errors.js";
import { getStartCursor, parseCursor } from "../eventlog/cursor.js";
import { freezeJson } from "../eventlog/json.js";
import { createValidRecord, validateName } from "../eventlog/validate.js";
import type { Batch, Database } from "../storage/database.js";
import { encodeInitialRows, SavedState } from "../storage/saved-state.js";
import { Endpoint } from "../transport/endpoint.js";
import type { Untyped } from "../types.js";
import { Replica } from "./replica.js";
import { DeviceRuntime } from "./runtime.js";
import { LocalStore } from "./store.js";

const DEFAULT_RETAINED_SIZE = 1 << 20;

/** Loads a store from its storage and starts to sync in the background. It does not wait for the network. */
export async function openStore<Events = Untyped, Values = Untyped>(
  options: StoreOptions<Events, Values>,
): Promise<Store<Events, Values>> {
  // The type parameters constrain only the app; the implementation handles any JSON.
  return (await openUntypedStore(options as unknown as StoreOptions)) as unknown as Store<Events, Values>;
}

async function openUntypedStore(options: StoreOptions): Promise<Store> {
  const { storeId, retainedSize = DEFAULT_RETAINED_SIZE, reduce, rebase, skipEvent } = options;
  const endpoint = new Endpoint(storeId, options.server);
  const initialRows = await createInitialRows(options).catch((error) => {
    throw wrapError("invalid", "the option start", error);
  });
  let database: Database | undefined;
  const term = new AbortController();
  try {
    database = await options.storage.open(initialRows);
    // Once this tab is the owner, no checkpoint can follow its first read.
    const isOwner = (await database.tabs?.acquire("if_free", term)) ?? true;
    const state = new SavedState(database, retainedSize);
    const rows = await state.runTransaction([], undefined, false);
    const { identity } = rows;
    if (!identity || rows.view.length === 0) throw new Error("the device row or the view is missing");
    if (identity.storeId !== storeId || identity.clientId !== (options.clientId ?? identity.clientId)) {
      throw new LinealError(
        "invalid",
        `the storage belongs to client "${identity.clientId}" of store "${identity.storeId}"`,
      );
    }
    const replica = new Replica({ ...identity, reduce, rebase, skipEvent }, retainedSize);
    replica.applyRows(rows, () => {});
    const runtime = new DeviceRuntime(options, endpoint, replica, state, isOwner ? term : undefined);
    return new LocalStore(runtime, `${createRandomId()}.`);
  } catch (error) {
    term.abort();
    await database?.close();
    throw wrapError("storage", `open the storage of store "${storeId}"`, error);
  }
}

async function createInitialRows({
  storeId,
  clientId = createRandomId(),
  start = {},
}: StoreOptions): Promise<Batch["append"]> {
  validateName("clientId", clientId);
  const ids = new Set<string>();
  const pending = (start.pending ?? []).map(({ id, type, conflictKeys, dataJson, clientId: author }) => {
    validateName("event id", id);
    if (author !== clientId)
      throw new Error(`event "${id}" belongs to client "${author}", but clientId is "${clientId}"`);
    if (ids.has(id)) throw new Error(`event "${id}" appears twice`);
    ids.add(id);
    return { record: createValidRecord(clientId, id, { type, conflictKeys, dataJson }), metadata: {} };
  });
  const view = Array.from(start.view ?? [], ([key, value]) => [key, freezeJson(value)] as const);
  return encodeInitialRows(
    { storeId, clientId },
    start.cursor ? parseCursor(start.cursor) : getStartCursor(storeId),
    view,
    pending,
  );
}

/** Returns 72 random bits as 12 characters. */
function createRandomId(): string {
  return base64Encode(crypto.getRandomValues(new Uint8Array(9)), "url");
}
