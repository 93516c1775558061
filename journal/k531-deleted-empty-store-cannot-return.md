# K531: deleting a mistyped store ID blocked it for ever

Status: fixed

**Found** by an independent tester who adopted Lineal for an app. `restore --store` failed, although the deletion had promised it. A wrong first import could not be redone under its ID either.

**Script.** `adoption/deleted-empty-store-cannot-return`

**Cause.** The restore could not tell a store that had been empty from one whose events are missing, and refused both.

**Fix.** The deletion's upload records that the store was empty, and only such a marker restores an empty store. `--until` may precede the first event unless `--as` is given.

**Cost.** None. A backup's markers, those of 0.4.0 and those from an outage of the archive lack the record, so they still restore nothing.

**Test.** `TestDeletedStoreReturnsEmptyOnlyIfItWasOrOnRequest`
