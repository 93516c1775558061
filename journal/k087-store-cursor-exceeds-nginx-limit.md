# K87: behind nginx, the list stopped at 54,780 of 200,000 stores, and the snapshot worker silently missed stores

Status: fixed

**Found** by an independent tester of the tools.

**Cause.** The cursor grew beyond nginx's request line of 8 KiB, as in K88. The feed of both SDKs repeated the failed request without a report.

**Fix.** The design is in [K88](k088-store-list-cursor-too-long.md). The workers of both SDKs report each 5 s without progress to their error callback, with an empty store ID. `deploy/nginx.conf` now has the header limit of a node, which also admits the long cursors that 0.2.0 has issued.

**Test.** Those of K88, `TestSnapshotWorkerReportsAFeedThatMakesNoProgress`, and "the worker reports a feed that makes no progress" in TypeScript.

**Rerun.** The script held with and without its control: 200,020 stores, 20 snapshots, and a longest cursor of 434 bytes.

**Cost.** As for K88.
