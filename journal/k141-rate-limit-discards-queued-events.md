# K141: at its rate limit, a contended store committed a third of that rate

Status: fixed

**Found** by reading, and confirmed with the harness: `depot.json` at 600 events/s in store scope, with `--store-event-rate 100` on three nodes. Under load, 5 s had 349 to 1,108 commits instead of 1,500.

**Cause.** The refusal of one push ended its chain on the leader, and discarded the events that had been admitted and were waiting for their replay. Their retry was charged again.

**Fix.** The gateway drops only the excess pushes, forwards the replays of the admitted events for up to 3 s, and then ends the chain. Events that were paid for are not charged again. That second part alone changed nothing measurable, and was replaced for [K188](k188-rate-credit-for-new-events.md) and [K189](k189-refused-events-are-charged-again.md).

**Tests.** `TestRefusedChainIsNotChargedAgain` failed before the fix. `TestAdmittedPartOfARefusedChainCanStillCommit` covers the first part.

**Rerun.** 1,437 to 1,541 commits in each 5 s after the first burst. Ten of 300 writers had no outcome in 25 s, which was [K150](k150-store-rate-starves-distant-clients.md).

**Cost.** A device learns of `rate_limited` up to 3 s later.
