# K261: a blocked open delays another database of the same store

Status: fixed

**Found** by an independent tester of the fix for [K227](k227-reopen-refuses-client-id.md), which caused it. While another connection blocked one IndexedDB database, the page could not open the same store under another database name.

**Cause.** `openInOrder` ordered the opens by store ID alone.

**Fix.** It orders IndexedDB storages by store ID and database name.

**Test.** "a blocked open does not delay another database of the same store" in `sdk/client/test/tab-faults.test.ts`.
