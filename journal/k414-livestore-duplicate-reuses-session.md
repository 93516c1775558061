# K414: a duplicated LiveStore tab gets a closed duplicate's documents

Status: fixed

**Found** by an independent tester of the fixes, in Chromium. It is a gap in the fix of [K404](k404-livestore-reload-changes-session-id.md).

**Symptom.** A tab is duplicated. The copy sets a document and closes. The original is duplicated again. The second copy has the first one's `sessionId` and document, in 3 of 3 runs.

**Cause.** `reserveSessionId` took the first free suffix, which a closed tab may have used.

**Fix.** The suffix is random.

**Test.** "a tab does not get the suffix of a closed tab's sessionId" in `sdk/livestore/test/tabs.test.ts` failed without the fix. The script (`repro/sdk/livestore-duplicate-reuses-session` in commit 12df9202) and its control hold.

**Cost.** If one tab opens a store twice at once, the second store has a new `sessionId` after each reload.
