# K521: a repeated `delete-store` omitted the warning about its failed upload

Status: fixed

**Found** by an independent tester who followed leads from a reading of the code. After a lost response, the repetition said that the archive kept the store, which lacked 9 of 10 events.

**Script.** `leads/retried-deletion-omits-upload-warning`

**Cause.** Only the response to the first request had the failure.

**Fix.** That of [K520](k520-deletion-loses-unarchived-events.md): the first request no longer deletes. A request that finds the store deleted says nothing of the archive.

**Cost.** None of its own.

**Test.** `TestDeletionWithoutACopyNeedsConsent`
