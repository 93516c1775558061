# K655: restore --store takes a store that was deleted without a copy for complete

Status: fixed

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** While the bucket refuses writes, push 5 more events to a store with 1, and delete it `--without-copy`, which warns. After the outage, run `restore --store --as --until`. Expected: 6 events, a failure or a note. Actual: "Restored 1 events" and exit status 0, without a note. 2 of 2 runs.

**Cause** (commit b27cbaf9). For a deleted store, the cluster answers with an empty head (`internal/server/node/archiving/request.go:21`). Every archive has that cursor, so the store counts as whole (`internal/server/backup/coverage.go:88`).

**Script.** `services/restore-omits-note-after-deletion`, which the test has replaced.

**Fix.** The archived head says whether its last upload found the store closed by a deletion, and was complete. Otherwise the command says that changes since the last known event may be missing.

**Cost.** One more write of a head for each deletion. There is no note for a store that 0.4.0 has deleted, or if every upload has failed since a cancelled deletion's complete one. After an upload that was only partly done, the note's time can be too late.

**Test.** `TestRestoreReportsADeletionWithoutACopy`
