# K352: a node restarts for a repair while its open files hold the last copy

Status: fixed

**Found** by reading, and shown on real processes in 2 of 2 runs. The fix of [K334](k334-scan-misses-cached-block.md) exposed it. Both peers of a node were wiped, and one of its tables was deleted while it was open. The scan found that, and the node restarted although no peer held its data (R9). That closed the last copy of 48 events.

**Cause.** `findSalvage` read through the open files and the block cache, and concluded that the repair would keep every replica. The check after the restart was correct, but too late.

**Fix.** `findSalvage` first clears the block cache. If a table cannot be opened again, or the manifest is missing, the node restarts only once it could give up all its replicas.

**Rejected.** Counting every group in the key range of a damaged table as lost would make two damaged nodes wait for each other, as in [K153](k153-repair-of-two-nodes.md).

**Tests.** `TestNodeWithADeletedOpenFileRunsUntilItsPeersHoldItsData` fails without the fix. `TestReadFindsDamageOnceTheBlockCacheIsCleared` covers the cache, which was not shown on real processes. `repro/replication/repair-stops-node-with-last-copy` held in 2 of 2 runs, and with its control.

**Limit.** This fix missed a file that is deleted while the node waits ([K399](k399-repair-ignores-file-deleted-while-waiting.md)).

**Cost.** A damaged node loses its block cache once.
