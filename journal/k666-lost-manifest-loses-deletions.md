# K666: a partial restore opened a deleted store if its partition's manifest was lost

Status: fixed

**Found** during the fix of [K660](k660-partial-restore-opens-deleted-store.md).

**Symptom.** Delete a store, remove its partition's manifest, and run `restore --allow-partial`. The store was empty and accepted pushes. All other stores of the partition were lost too ([K584](k584-partial-restore-skips-partition.md)).

**Cause.** Only the manifest said where the indexes are, and which of them count.

| Option | Result, by reasoning except for the last |
|---|---|
| An object for each deletion | It saves no event, and a revival must remove it. |
| A second manifest | One more write for each upload, beside 2.3. |
| A second manifest after repacks and deletions only | It loses up to 16 uploads, which may have the only copy of evicted events. |
| Merge every index that a scan finds | A failed upload of a lost history would contradict the later runs. |
| **Each index ends with the list of the runs up to its own** | Chosen. |

**Fix.** A partial restore and `verify` rebuild a missing or damaged manifest from the latest upload and the latest repack. My first design followed only the upload, whose pack a repack of an idle partition has deleted. The trailer is a field of the extents' message, so their checksum covers it and earlier versions ignore it.

**Limit.** A deletion is still lost with both of its copies: the manifest and the newest index, or both indexes of a repacked run. One that version 0.4.0 has uploaded has one copy until its repack, and a partition has no list until its first upload after the upgrade. The commands warn as before, and `--deleted-stores` keeps such stores deleted.

**Cost.** Each upload writes the manifest's runs twice, about 60 B for each and more for a repacked one, and no further request.

**Tests.** `TestPartialRestoreKeepsADeletionWhoseManifestIsLost` was the expected failure. `TestPartialReaderNeedsNoManifest` covers the events, and the archive's simulation rebuilds the manifest after every change of the bucket.
