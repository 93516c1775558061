import type { Database } from "../storage/database.js";
import type { Commit } from "../syncstate/pending.js";

/**
 * Returns the newest version among the open tabs, if one of commits was made with a version above reducerVersion.
 * The stored version misses such a tab while it is suspended, because it cannot answer an older tab's claim.
 */
export async function findNewerVersion(
  { tabs }: Database,
  commits: readonly Commit[],
  reducerVersion: number,
): Promise<number> {
  const hasNewerCommit = commits.some(({ metadata }) => (metadata.reducerVersion ?? 0) > reducerVersion);
  return tabs && hasNewerCommit ? tabs.findNewestVersion() : 0;
}
