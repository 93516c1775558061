# K373: a cluster accepts the disk of an upgraded predecessor

Status: open

**Found** by an independent tester of the operator's tools. A cluster of 0.1.0 is upgraded and backed up. It is created again with the same flags, and the backup is restored. Then node 1 starts on its directory of the earlier cluster. They serve both histories: reads of 8 to 12 of 20 stores get 200 without an acknowledged event.

It also destroys the events on intact disks. An upgraded cluster of 0.1.0 started once with all volumes unmounted, and took ten pushes. Its nodes were then restarted on their disks, one at a time. In 6 of 8 runs, 313 to 478 of about 600 acknowledged events were lost. Clusters that 0.2.0 or 0.3.0 had created lost none in 3 runs.

**Cause.** Only an original disk becomes a `FounderDisk` in `internal/core/replication/foreign.go`, and a cluster of 0.1.0 has none. So its directories stay unprotected after they have run in their own cluster, although [K10](k010-second-history-after-empty-start.md#a-predecessors-disks) says otherwise. `Contradicts` also needs equal node IDs. A cluster whose node 1 lost its disk under 0.2.0 names node 2, and mixed with its successor in 1 of 1 runs. `lineal status` showed no problem.

**Fix.** In one attempt, envelopes named up to five original disks and said whether the cluster is from 0.1.0. Both cases were then refused. With the larger header, `TestCatchUpOfOneGroupDoesNotStopAnother` measured 1.51 s against its limit of 1.5 s, which 5 of 10 seeds also exceed without the change. Until it is fixed, give each new cluster a new name, and replace `--peers` by `--join`.

**Test.** `repro/tools/upgraded-predecessor-disk-is-accepted`.
