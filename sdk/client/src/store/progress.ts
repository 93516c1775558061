import type { ConnectionState } from "../types.js";

/** Limits the checkpoints of a connected device that store only syncedAt. */
export const SYNCED_AT_SAVE_INTERVAL_MS = 300_000;

/** What a device knows of the events that it lacks. It is stored, so that a partial view says so after a restart. */
export interface Progress {
  /** The last confirmed event that the device has heard of. */
  readonly headSeq: number;
  /** Where the current catch-up began. */
  readonly startSeq: number;
  /** Whether the device has ever been live. */
  readonly hasSynced: boolean;
  /** Status.syncedAt, or 0. */
  readonly syncedAt?: number;
}

/** Returns the share of the catch-up that a view at seq has. */
export function computeCatchUpProgress({ headSeq, startSeq, hasSynced }: Progress, seq: number): number {
  if (headSeq > startSeq) return Math.max(seq - startSeq, 0) / (headSeq - startSeq);
  return hasSynced && seq >= headSeq ? 1 : 0;
}

export function isAtHead(state: ConnectionState): boolean {
  return state === "live" || state === "forbidden";
}

/** Returns the state of a store that receives live events and whose last error has errorCode. */
export function getStateAtHead(errorCode: string | undefined): ConnectionState {
  return errorCode === "forbidden" ? "forbidden" : "live";
}
