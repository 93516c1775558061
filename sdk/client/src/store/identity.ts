import { base64Encode } from "@bufbuild/protobuf/wire";
import type { StoreOptions } from "../api.js";
import { LinealError } from "../errors.js";
import { formatJson } from "../eventlog/json.js";
import { GENERATED_EVENT_ID_PATTERN } from "../eventstream/id-list.js";
import { ignoreQuotaError } from "../storage/database.js";
import { createIdentityBatch, type Identity, type SavedState } from "../storage/saved-state.js";
import type { Commit } from "../syncstate/pending.js";

const RANDOM_ID_PATTERN = /^[\w-]{12}$/;

/** Returns 72 random bits as 12 characters. */
export function createRandomId(): string {
  return base64Encode(crypto.getRandomValues(new Uint8Array(9)), "url");
}

/**
 * Checks that the storage belongs to this store and client. The option clientId may replace a random ID,
 * which a token may not permit. A chosen ID is never replaced: its events might pass for another user's.
 */
export async function adoptIdentity(
  { database, identityKey }: SavedState,
  stored: Identity,
  options: StoreOptions,
  isOnlyTab: boolean,
): Promise<Identity> {
  const { storeId, clientId = stored.clientId } = options;
  const isChosen = stored.isChosen ?? isMigratedIdChosen(stored.clientId, options.clientId);
  // A later recovery snapshot may have the random ID that this storage has replaced.
  const isRandom = clientId === options.start?.recovery?.randomClientId;
  if (
    stored.storeId === storeId &&
    (stored.clientId === clientId || (isRandom && stored.formerClientId === clientId))
  ) {
    // At a full quota the store must still open, and the next open records the origin.
    if (stored.isChosen === undefined)
      await database.runBatch(createIdentityBatch({ isChosen })).catch(ignoreQuotaError);
    return { ...stored, isChosen };
  }
  const isReplaceable = stored.storeId === storeId && !isChosen && !isRandom && RANDOM_ID_PATTERN.test(stored.clientId);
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
    deleteThrough: { device: identityKey },
    readAfter: {},
    needsOwnership: true,
  });
  return identity;
}

/**
 * Infers the origin that format version 2 did not record. An app that chose storedId passes it. If it
 * passes another, storedId counts as random only with letters of both cases, as 99.6% have.
 */
function isMigratedIdChosen(storedId: string, optionId: string | undefined): boolean {
  return optionId !== undefined && (optionId === storedId || !/[a-z]/.test(storedId) || !/[A-Z]/.test(storedId));
}

/**
 * Marks a commit that was stored before this open, or recovered, if a copy of the storage may have another
 * client ID. A recovery snapshot does not say which client ID an event had.
 */
export function markCopyableCommit<Row extends Commit>(
  row: Row,
  { clientId, formerClientId, isChosen }: Identity,
): Row {
  const mayHaveFormerId = row.record.clientId === formerClientId || row.metadata.baseSeq === undefined;
  const hasRandomId = (formerClientId && mayHaveFormerId) || (!isChosen && RANDOM_ID_PATTERN.test(clientId));
  if (!hasRandomId || !GENERATED_EVENT_ID_PATTERN.test(row.record.id)) return row;
  return { ...row, metadata: { ...row.metadata, mayHaveOtherClientId: true } };
}
