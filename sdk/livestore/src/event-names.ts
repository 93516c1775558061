// LiveStore skips an event of an unknown type, also when it rebuilds the state before it calls the provider. A prefix
// on its type therefore keeps an event in the log and out of the state.

/** A pending event whose materializer failed in its latest rebase. It is pushed under this type. */
export const FAILED_PREFIX = "lineal/failed/";
/** An event that this device never applies. Only the local log has this type. */
export const MARKED_PREFIX = "lineal/marked/";
/** A confirmed event that a later version of the app may apply or reject. Only the local log has this type. */
export const DEFERRED_PREFIX = "lineal/deferred/";

/** Returns the type that the app committed. */
export function getOriginalName(name: string): string {
  return removePrefix(getServerName(name), FAILED_PREFIX);
}

export function isFailedName(name: string): boolean {
  return getServerName(name).startsWith(FAILED_PREFIX);
}

export function hasPrefix(name: string): boolean {
  return getOriginalName(name) !== name;
}

export function removePrefix(name: string, prefix: string): string {
  return name.startsWith(prefix) ? name.slice(prefix.length) : name;
}

function getServerName(name: string): string {
  return removePrefix(removePrefix(name, MARKED_PREFIX), DEFERRED_PREFIX);
}
