# K467: nodes evicted into a second archive under an unmounted volume

Status: fixed

**Found** by an independent test of eviction. Nodes restarted while their `file://` volume was unmounted. They created an archive in the empty mount point, and partitions without evicted stores evicted into it. After the mount, four of five stores answered 503, and no one archive had all events.

**Cause.** Only the process remembered the archive's ID, and the check of evicted stores was by partition.

**Fix.** A node stores the ID with the URL, and neither creates, writes nor evicts into another archive there. A node without an ID asks its peers before it creates one, which covers a new machine that lacks the mount. An ID in the placement would also cover a new node whose peers are all silent, but would need a command to change it.

**Test.** `TestNodeWithEvictedEventsRefusesAnotherArchive`.

**Cost.** An archive that is given up needs a new URL.
