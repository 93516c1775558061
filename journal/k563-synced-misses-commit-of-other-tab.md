# K563: `waitUntilSynced` returns while another tab's commit is pending

Status: fixed

**Found** by an independent tester of the TypeScript SDK. After a commit of 4 MB in one tab, the call of another returned early in 18 to 20 of 20 rounds. Script: `typescript/synced-misses-commit-of-other-tab`.

**Cause.** It checked only the pending events that its own tab had read from the storage.

**Fix.** It reads the storage while it asks for the head.

**Cost.** One storage transaction for each call.

**Test.** `synced-tabs.test.ts`, which withholds the other tab's notification.
