# K377: over one very slow link, ready nodes fail a third of the stores

Status: fixed

**Found** by an independent tester, in 4 of 4 runs on three or five nodes. With a round trip of 2.4 s on one link, each end failed every push and read of the stores that the other end led, and could not finish the store list. Both stayed ready, and the status named no problem. A round trip of 1.2 s, or a cut link, did no lasting harm.

**Cause.** A relay must get the answer to its first batch within 2 s, and a call of the list has the same timeout. The health monitor sees probes arrive in both directions, so it uses no detour. One slow link neither extends the timeouts nor evicts a node.

**Fix.** A link whose probes have all taken over 1.5 s for 2 s is also probed through a third node, whose answers now echo the request's time. The detour is used if it is twice as fast, so a node whose links are all slow gets none. A large message restarts the 2 s, because it would delay the detour too. Longer timeouts would have left every request at several seconds.

**Tests.** `TestVerySlowLinkGetsAStableDetour` fails without the fix. `TestSlowLinkStaysInUseUnlessADetourIsNeededAndFaster` covers the opposite.

**Rerun.** `repro/replication/slow-link-fails-requests` held with and without its control. With round trips of 1.9, 3.6 and 6 s (1 run each), 40 rounds of pushes to 32 stores took about 0.1 s each.

**Cost.** Requests can fail until the delay has been measured for 2 s. Both ends need a release after 0.2.0. A link whose round trip keeps falling below 1.5 s stays in use. A link between nodes that are no neighbors is measured only after a silence or a slow call.
