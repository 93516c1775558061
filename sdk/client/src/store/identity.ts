import { base64Encode } from "@bufbuild/protobuf/wire";
import type { StoreOptions } from "../api.js";
import { LinealError } from "../errors.js";
import { formatJson } from "../eventlog/json.js";
import type { Database } from "../storage/database.js";
import type { Identity } from "../storage/saved-state.js";
import type { Commit } from "../syncstate/pending.js";

const RANDOM_ID_PATTERN = /^[\w-]{12}$/;
/** Matches the event IDs that commit assigns, which no other device draws. */
const GENERATED_EVENT_ID_PATTERN = /^[\w-]{12}\.\d+$/;

/** Returns 72 random bits as 12 characters. */
export function createRandomId(): string {
  return base64Encode(crypto.getRandomValues(new Uint8Array(9)), "url");
}

/**
 * Checks that the storage belongs to this store and client. The option clientId may replace a random ID,
 * which a token may not permit. A chosen ID is never replaced: its events might pass for another user's.
 */
export async function adoptIdentity(
  database: Database,
  stored: Identity,
  { storeId, clientId = stored.clientId }: StoreOptions,
  isOnlyTab: boolean,
): Promise<Identity> {
  if (stored.storeId === storeId && stored.clientId === clientId) return stored;
  const isReplaceable = stored.storeId === storeId && !stored.isChosen && RANDOM_ID_PATTERN.test(stored.clientId);
  if (!isReplaceable || !isOnlyTab) {
    const hint = isReplaceable ? `; close its other tabs to change clientId to "${clientId}"` : "";
    throw new LinealError(
      "invalid",
      `the storage belongs to client "${stored.clientId}" of store "${stored.storeId}"${hint}`,
    );
  }
  const identity = { ...stored, clientId, isChosen: true, formerClientId: stored.clientId };
  await database.runBatch({
    append: { device: [formatJson(identity)] },
    deleteThrough: { device: 1 },
    readAfter: {},
    needsOwnership: true,
  });
  return identity;
}

/** Marks a commit that was stored before this open if a copy of the storage may have another client ID. */
export function markCopyableCommit<Row extends Commit>(
  row: Row,
  { clientId, formerClientId, isChosen }: Identity,
): Row {
  const hasRandomId = row.record.clientId === formerClientId || (!isChosen && RANDOM_ID_PATTERN.test(clientId));
  if (!hasRandomId || !GENERATED_EVENT_ID_PATTERN.test(row.record.id)) return row;
  return { ...row, metadata: { ...row.metadata, mayHaveOtherClientId: true } };
}
