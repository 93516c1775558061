import { onTestFinished, vi } from "vitest";
import { OwnLog } from "../../src/store/own-log.js";

/** Returns a function that reports whether a store of this process has read the last of its unread own events. */
export function watchOwnBackfill(): () => boolean {
  const spy = vi.spyOn(OwnLog.prototype, "insert");
  onTestFinished(() => spy.mockRestore());
  return () => (spy.mock.contexts as OwnLog[]).some((own) => (own.unread?.lastSeq ?? Infinity) <= own.minUnreadSeq);
}
