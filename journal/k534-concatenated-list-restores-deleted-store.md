# K534: a concatenated `--deleted-stores` file brings a deleted store back

Status: fixed

**Found** by an independent tester of the operator's tools.

**Symptom.** Two lists with byte order marks are concatenated. `init --from` exits 0 and serves the store on the first line of the second list. It warns only afterwards, and in one takeover by an evicting node not at all.

**Cause.** `readStoreIDs` removes only the first byte order mark, unlike the reader of JSON Lines. In a takeover, `MarkDeleted` precedes the pass that finds unmatched IDs, so the uploader can put their markers into the source first.

**Script.** `restore/concatenated-list-restores-deleted-store`, which held and was replaced by the tests.

**Fix.** A byte order mark may begin each line, and one inside a line is refused. The list is matched in the verification, which precedes its markers. A takeover without one ignores the markers that its own cluster has uploaded.

**Cost.** None.

**Test.** `TestRestoreLeavesOutLaterDeletions` and `TestSummaryRestoreIgnoresTheMarkersOfItsOwnCluster`.
