# K576: one slow HTTP client holds a store 90% of the time

Status: fixed

**Found** by an independent tester of contention, with the script `contention/slow-http-client-holds-store`. The other writers pushed once each, so none had the rank of a fast client.

**Cause.** A slow turn was followed by a pause only if it had delayed a device, a plain push or a client that was known to be fast.

**Fix.** A client that is known to be slow also pauses after it has delayed a new one. That pause is only its own, because the new client may be slow too. Treating new clients as fast failed four tests of the order of arrival.

**Test.** `TestSlowTurnsKeepToTheirShareAgainstOccasionalWriters`.

**Cost.** A client's first used turn has no such pause, so it held 35% of the script's 60 s. One that changes its ID for each turn is not limited by occasional writers; see [K211](k211-slow-ids-hold-store-against-fast-turns.md).
