# K589: An export keeps the events of a lost store without an error

Status: partly fixed

**Found** by an independent tester of the read paths. `accept-data-loss` emptied 16 exported stores while another partition had writes, and the export kept running. Script: `serving/export-misses-lost-store`.

**Cause.** The feed cannot name a store that no longer exists. The export checked its cursors again only after the whole feed had failed for 5 s, which a cluster in use, or another cluster at the same address, never causes.

**Options.** They were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| Each partition's history ID in the feed's cursor | It adds 8 incompressible bytes for each partition, and misses a rollback of all disks. |
| One flag on a page that lists any partition again | Each leader change would check every cursor of the export. |
| The page names the partitions that it begins to list | Chosen. |

**Fix.** Every loss, restore and other cluster makes the feed list a partition from its start. That page now has `relisted`, and the export checks its cursors of those partitions before it passes the page. This replaces the check after an outage and the check at the start, so an export no longer waits there for a partition without a leader.

**Cost.** A leader change checks the cursors of its partition, 10,000 in a request, and such a page scans the export's cursors in memory. The hash that assigns stores to partitions is now public.

**Limit.** `lineal stores --follow` prints only stores, and so has no line for a lost one.

**Test.** `TestRunningExportNamesAStoreWithAnotherHistory`, and for TypeScript "the feed marks a new listing".

**Expected failure.** `TestKnownBugExportMissesEqualRecordsWithOtherMetadata` shows the limit of [K590](k590-export-misses-restore-at-equal-head.md), which also applies to a lost store that returns.
