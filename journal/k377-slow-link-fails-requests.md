# K377: over one very slow link, ready nodes fail a third of the stores

Status: open

**Found** by an independent tester, in 4 of 4 runs on three or five nodes. With a round trip of 2.4 s on one link, each end failed every push and read of the stores that the other end led, and could not finish the store list. Both stayed ready, and the status named no problem. A round trip of 1.2 s, or a cut link, did no lasting harm.

**Cause.** A relay must get the answer to its first batch within 2 s, and a call of the list has the same timeout. The health monitor sees probes arrive in both directions, so it uses no detour. One slow link neither extends the timeouts nor evicts a node.

**Fix.** None attempted.

**Test.** `repro/replication/slow-link-fails-requests`.
