// Corrects how the web adapter uses the origin private file system.
import { sleep } from "@lineal/client/protocol";
import { Effect, Fiber, FiberRef, Option } from "@livestore/utils/effect";
import { CLOSE } from "./shared-worker.js";

interface WorkerFileHandle extends FileSystemFileHandle {
  createSyncAccessHandle(...parameters: unknown[]): Promise<unknown>;
}

const RETRY_INTERVAL_MS = 100;
const WARNING_ATTEMPT_COUNT = 10;

const isFastPathDisabled = FiberRef.unsafeMake(false);
let isGetFileWrapped = false;

/**
 * Makes an adapter request its snapshot from the leader. The fast path copies the state file without a lock or its
 * journal, so it can get part of a transaction. See journal/k279-livestore-tab-starts-during-rebase.md.
 */
export function disableFastPath<Value, Failure, Services>(
  startAdapter: Effect.Effect<Value, Failure, Services>,
): Effect.Effect<Value, Failure, Services> {
  if (!isGetFileWrapped && "FileSystemFileHandle" in globalThis) {
    isGetFileWrapped = true;
    const { prototype } = FileSystemFileHandle;
    const { getFile } = prototype;
    prototype.getFile = function (this: FileSystemFileHandle): Promise<File> {
      return Option.exists(Fiber.getCurrentFiber(), (fiber) => fiber.getFiberRef(isFastPathDisabled))
        ? Promise.reject(new DOMException("guardAdapter disables the fast path", "NotAllowedError"))
        : getFile.call(this);
    };
  }
  return Effect.locally(startAdapter, isFastPathDisabled, true);
}

/**
 * Makes a leader's worker wait for files that are still open. A tab passes the leader's lock on before its worker has
 * closed them. It does nothing in other threads.
 */
export function installAccessHandleRetry(): void {
  if (!("FileSystemSyncAccessHandle" in globalThis) || !self.name.startsWith("livestore-worker-")) return;
  const prototype = FileSystemFileHandle.prototype as WorkerFileHandle;
  const { createSyncAccessHandle } = prototype;
  let hasWarned = false;
  let isClosing = false;
  // LiveStore cannot interrupt the open. Two waiting workers could each get some of the files, and deadlock.
  self.addEventListener("message", ({ data }) => {
    isClosing ||= data?.[0] === CLOSE;
  });
  prototype.createSyncAccessHandle = async function (this: WorkerFileHandle, ...parameters: unknown[]) {
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await createSyncAccessHandle.apply(this, parameters);
      } catch (error) {
        if (isClosing || (error as Error).name !== "NoModificationAllowedError") throw error;
        if (attemptCount >= WARNING_ATTEMPT_COUNT && !hasWarned) {
          hasWarned = true;
          console.warn(`@lineal/livestore: waiting for the previous leader to close file "${this.name}": ${error}`);
        }
      }
      await sleep(RETRY_INTERVAL_MS);
    }
  };
}
