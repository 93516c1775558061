# K353: a deleted manifest is noticed only at the next start

Status: fixed

**Found** in the fix of [K334](k334-scan-misses-cached-block.md), and shown on real processes in 2 of 2 runs. The `MANIFEST` files of three running nodes were deleted. The scan reported nothing (R9). After a restart, no database opened, and all 24 stores were unreadable.

**Cause.** Pebble keeps writing to the open file, and the scan checked only the tables.

**Fix.** The scan also checks that the manifest and its two marker files exist. The nodes are then rebuilt one after the other.

**Tests.** `TestNodeWithADeletedOpenFileRunsUntilItsPeersHoldItsData` fails without the fix, and `TestVerifyTablesFindsADeletedManifestOrMarker` covers the markers. `repro/replication/deleted-manifest-goes-unnoticed` held in 2 of 2 runs, and with its control.

**Limit.** Scans are a day apart. The content of the manifest is still checked only at a start.

**Cost.** One listing of the directory per scan.
