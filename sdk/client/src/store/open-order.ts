import { yieldToEventLoop } from "../async.js";
import type { DeviceRuntime } from "./runtime.js";

/** The storage key of each runtime that is opening, open or closing. A failed open yields undefined. */
const storageKeyByRuntime = new Map<Promise<DeviceRuntime | undefined>, string>();

/**
 * Calls open once the earlier stores of storageKey have opened, and those that the app then closes have closed.
 * React's StrictMode opens a store, closes it without waiting and opens it again. A driver does not say
 * which file it has, so its storageKey has only the store ID.
 */
export function openInOrder<Opened extends { runtime: DeviceRuntime }>(
  storageKey: string,
  open: () => Promise<Opened>,
): Promise<Opened> {
  const earlier = [...storageKeyByRuntime].filter(([, key]) => key === storageKey).map(([runtime]) => runtime);
  const opening = Promise.all(earlier).then(async (runtimes) => {
    // The app's continuation of an earlier open runs first.
    if (runtimes.length > 0) await yieldToEventLoop();
    await Promise.allSettled(runtimes.map((runtime) => runtime?.isClosed && runtime.close()));
    return open();
  });
  const entry = opening.then(
    ({ runtime }) => runtime,
    () => undefined,
  );
  const removeEntry = () => storageKeyByRuntime.delete(entry);
  storageKeyByRuntime.set(entry, storageKey);
  opening.then(
    ({ runtime }) =>
      runtime.notifier.subscribe(() => runtime.isClosed && runtime.close().then(removeEntry, removeEntry)),
    removeEntry,
  );
  return opening;
}
