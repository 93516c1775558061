# K422: a node restarts for a repair although its write-ahead log is damaged

Status: fixed

**Found** by an independent tester of the fix of [K399](k399-repair-ignores-file-deleted-while-waiting.md), in 2 of 2 runs. Both peers of a node were wiped. One sector of its write-ahead log was zeroed, and a table was briefly missing. The node restarted for its repair, and could not open the database that held the last copy of 48 events (R9). With an intact log, it kept them.

**Cause.** A running node never reads its log, and the check before the restart covered only the tables and the manifest.

**Fix.** That check also reads the unreleased segments as a start would. If they are damaged, the node runs until its peers hold all its data.

**Rejected.** Excluding releases during the check: a release waits for a flush, which a damaged database can stall. The check is repeated after a release instead.

**Tests.** `TestVerifyFilesOpenFindsADamagedLog` fails without the fix. `TestVerifyFindsAMissingSegmentUnlessItIsReleased` covers the release. `repro/replication/repair-ignores-damaged-log` holds with and without its control.

**Limits.** The check does not read the content of the manifest. The daily scan does not read the log, so another restart still finds its damage first.

**Cost.** Syncs wait once for a read of the log, which has at most 256 MiB.
