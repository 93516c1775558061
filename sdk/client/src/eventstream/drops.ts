import { isLaterId, splitId } from "./id-list.js";

/** How many of its latest drops a device remembers one by one. */
export const MAX_DROP_COUNT = 4096;

/** The stored outcome of an event that was dropped or refused. */
export interface Drop {
  readonly id: string;
  readonly kind: "dropped" | "refused";
  readonly reason: string;
  /** Whether it was copied from a deleted row, and so is older than its index suggests. */
  readonly isCopy?: boolean;
}

/** Returns the last drop of each ID prefix, which proves that this storage has resolved the prefix's earlier events. */
export function findLastDrops(drops: readonly Drop[]): Set<Drop> {
  const dropByPrefix = new Map<string, Drop>();
  for (const drop of drops) {
    const [prefix] = splitId(drop.id);
    const last = dropByPrefix.get(prefix);
    if (!last || isLaterId(drop.id, last.id)) dropByPrefix.set(prefix, drop);
  }
  return new Set(dropByPrefix.values());
}

/** Returns the latest MAX_DROP_COUNT drops and, of the older ones, the last of each ID prefix. */
export function compactDrops(drops: readonly Drop[]): Drop[] {
  const originals = drops.filter((drop) => !drop.isCopy);
  const older = drops.filter((drop) => drop.isCopy).concat(originals.slice(0, -MAX_DROP_COUNT));
  return [...findLastDrops(older), ...originals.slice(-MAX_DROP_COUNT)];
}
