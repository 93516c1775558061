# K437: a LiveStore tab's opening hangs if its leader fails to start

Status: fixed

**Found** by a developer who checked a report about migration hooks.

**Symptom.** In Chromium, a migration hook throws in the leader's worker. `createStorePromise` had no result within the test's 20 s. Both Node adapters and the single-tab adapter reject it.

**Cause.** The leader sends its error to LiveStore's shared worker, which does not pass it to the tab.

**Fix.** `guardAdapter` already relays the leader's port. If the first response is an error, it shuts the store down, which ends the opening and releases the leader's lock. The worker logs the hook's error.

**Test.** "a failing migration hook fails only that opening" in `sdk/livestore/test/tabs.test.ts` timed out without the fix.
