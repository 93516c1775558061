# K581: under CPU overload, a working archive fell behind without bound

Status: fixed

**Found** by an independent tester of the archive. Three nodes on one CPU acknowledged 1.79 million events in 70 s, and the archive lacked the last 49 s.

**Script.** `archive/overload-widens-disaster-loss`

**Cause.** An upload waited for admission as maintenance after each 256 KiB, for up to 500 ms, while pushes had priority.

**Fix.** An upload is live work, like replication, and never waits for admission. It takes its processor time from the pushes, whose window shrinks accordingly. Repacks and evictions still wait. The script's archive then lacked 4 s, with 1.79 million acknowledged events again (one run on a busy machine).

That did not cover a store that outruns the bucket. With 200 ms for each request, one partition uploads about 24 MB/s. After 50 s of 50 MB/s to one store, the archive lacked the last 26 s, and the gap grew with the load's duration. With three more rules it lacked 7 s, the store took 27 MB/s, and no push failed (one run each, on a busy machine):

- A partition uploads as soon as 32 MiB have been pushed, not only after its interval.
- A full upload gives the stores that it leaves in the backlog a shared budget: half of what it has uploaded, plus what fits into a backlog of 5 s. Beyond it, the leader refuses pushes above 32 KiB in flight, and a node repeats an HTTP push for 5 s. The budget ends after 4 s, so an outage limits nothing. A budget for the whole node was rejected: when latency and not size bounds the uploads, it would halve the pushes in every round.
- The complete time advances to the start of an earlier upload once that one's heads are archived. Before, a backlog that never ended froze it, and a restore refused a partition whose first upload had begun under such a load.

That budget could stop a store for 4 s when an outage began, and missed imports, slow buckets and many stores ([K619](k619-pushes-outrun-slow-bucket.md)). [Pacing](push-pacing.md) has replaced it.

**Cost.** Such a store gets the rate of its upload, and half of that while it catches up. A first upload and the catch-up after an outage compete with live work too. That was not measured.

**Test.** `TestUploadDoesNotWaitForAdmission` and `TestPushesCannotOutrunAWorkingArchive`.
