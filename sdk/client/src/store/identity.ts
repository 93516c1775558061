import { base64Encode } from "@bufbuild/protobuf/wire";
import type { StoreOptions } from "../api.js";
import { LinealError } from "../errors.js";
import { platform } from "../platform.js";
import type { Identity } from "../storage/saved-state.js";

/** Returns 72 random bits as 12 characters. */
export function createRandomId(): string {
  return base64Encode(platform.getRandomValues(new Uint8Array(9)), "url");
}

/** Throws unless the storage belongs to this store and client. Its events could otherwise pass for another user's. */
export function checkIdentity(stored: Identity, { storeId, clientId = stored.clientId }: StoreOptions): void {
  if (stored.storeId === storeId && stored.clientId === clientId) return;
  throw new LinealError(
    "invalid",
    `the storage belongs to client "${stored.clientId}" of store "${stored.storeId}", not to client "${clientId}" of store "${storeId}"; omit clientId or use another storage`,
  );
}

/** Reports whether an SDK of format version 3 can have given a copy of the storage another client ID. */
export function hasRandomClientId({ clientId, isChosen, formerClientId }: Identity): boolean {
  return Boolean(formerClientId) || (!isChosen && /^[\w-]{12}$/.test(clientId));
}
