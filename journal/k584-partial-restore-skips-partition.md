# K584: one missing pack made a partial restore skip its partition (N2)

Status: fixed

**Found** by an independent tester of external services. A replica of the bucket lacked the newest pack, of 184 bytes, and `init --from --allow-partial` restored 0 of 80 events.

**Script.** `services/lagging-replica-loses-partition`

**Cause.** Each run's index is at the end of its last pack, and the catalog needed all of them.

**Fix.** A partial restore and `verify` merge the readable indexes. A store ends at its first missing event, and still gets its later tombstones. The heads of a lost index come from its condensed run, if it has one, so that deleted stores stay deleted.

**Not recovered.** Packs that only a lost index lists. They have no timelines or deletions, so a scan could bring deleted stores back. A lost manifest is [rebuilt](k666-lost-manifest-loses-deletions.md).

**Cost.** None for an intact archive.

**Test.** `TestPartialReaderReturnsAllThatIsIntact`.
