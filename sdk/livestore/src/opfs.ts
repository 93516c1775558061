// Corrects how the web adapter uses the origin private file system.
import { Effect, Fiber, FiberRef, Option } from "@livestore/utils/effect";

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
