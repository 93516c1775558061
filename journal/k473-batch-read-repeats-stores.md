# K473: A batch read returned a store's events up to three times

**Status:** fixed. No release had it.

**Found** by reading `POST /v1/store-events` while the archive hung or reset its connections: 13 of about 2,500 responses listed a store more than once. The Go client rejects such a page and asks again. Other HTTP clients got duplicates.

**Cause.** When a replica failed for one store, the next replica was asked for all requested stores of that partition, also those that the page already had. Most failures affect a whole node or partition, so no test had a partial one.

**Fix.** The next replica is asked only for the failed stores. Discarding the partition's partial answer would work too, but one unreadable store would then withhold its neighbors from every page.

**Test:** `TestBatchReadAsksTheNextReplicaOnlyForFailedStores`.
