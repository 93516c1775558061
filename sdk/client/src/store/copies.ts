// Finds the pending events that a copy of the storage has pushed under another client ID.
import type { RemoteSnapshots } from "../snapshot/remote.js";
import type { Commit } from "../syncstate/pending.js";
import type { Replica } from "./replica.js";

export async function listOtherAuthors(
  { pending, config }: Replica,
  remote: RemoteSnapshots,
  signal: AbortSignal,
): Promise<string[]> {
  const prefixes = new Set(pending.filter(isCopyable).map(({ record }) => record.id.split(".")[0] as string));
  return (await remote.listAuthors([...prefixes], signal)).filter((clientId) => clientId !== config.clientId);
}

/** Runs beside the connection. Unless it succeeds, the events wait for the head. */
export function startCopyCheck(
  replica: Replica,
  remote: RemoteSnapshots,
  signal: AbortSignal,
  flush: () => void,
): void {
  const { machine, pending } = replica;
  machine.areCopiesExcluded = false;
  // Recovered events wait for the head in any case, and may have thousands of prefixes.
  if (pending[0]?.metadata.baseSeq === undefined) return;
  if (!pending.some((commit) => isCopyable(commit) && commit.record.conflictKeys !== null)) return;
  listOtherAuthors(replica, remote, signal).then(
    (clientIds) => {
      if (signal.aborted || clientIds.length > 0) return;
      machine.areCopiesExcluded = true;
      flush();
    },
    () => {},
  );
}

function isCopyable({ metadata }: Commit): boolean {
  return metadata.mayHaveOtherClientId === true;
}
