import type { Database } from "../storage/database.js";
import type { Commit } from "../syncstate/pending.js";
import type { Snapshot } from "../types.js";

/**
 * Returns the newest version among the open tabs, if one of commits was made with a version above reducerVersion.
 * The stored version misses such a tab while it is suspended, because it cannot answer an older tab's claim.
 * The events of recovery have no version, so each tab of the old and the new storage counts as their author.
 */
export async function findNewerVersion(
  { tabs }: Database,
  commits: readonly Commit[],
  reducerVersion: number,
  recovery?: Snapshot["recovery"],
): Promise<number> {
  if (tabs && recovery)
    return Math.max(await tabs.findNewestVersion(recovery.tabGroupName), await tabs.findNewestVersion());
  const hasNewerCommit = commits.some(({ metadata }) => (metadata.reducerVersion ?? 0) > reducerVersion);
  return tabs && hasNewerCommit ? tabs.findNewestVersion() : 0;
}
