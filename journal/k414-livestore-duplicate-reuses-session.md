# K414: a duplicated LiveStore tab gets a closed duplicate's documents

Status: open

**Found** by an independent tester of the fixes, in Chromium. It is a gap in the fix of [K404](k404-livestore-reload-changes-session-id.md).

**Symptom.** A tab is duplicated. The copy sets a document and closes. The original is duplicated again. The second copy has the first one's `sessionId` and document, in 3 of 3 runs.

**Cause.** `reserveSessionId` takes the first free suffix, which a closed tab may have used.

**Test.** `repro/sdk/livestore-duplicate-reuses-session` is expected to fail, and its control holds.
