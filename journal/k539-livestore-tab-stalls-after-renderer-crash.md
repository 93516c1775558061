# K539: after one LiveStore tab crashes, the others silently store and sync nothing

Status: partly fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** A web app has two tabs. The renderer process of the first one crashes, as when it runs out of memory. The user commits in the second. It needs Chromium. The second tab shows the commit without an error, but never stores it, and gets no remote event. In a longer run, a third tab did not open, and a reload lost the commit.

**Script.** `connectors/livestore-tab-stalls-after-renderer-crash`, which the test has replaced. Its control: the first tab closes normally, and the commit reaches the log.

**Cause,** at commit 2bc2600b. Chromium runs LiveStore's shared worker in the process of the first tab, so it ends too, and its lock `livestore-shared-worker-termination-lock-STORE` is released. The second tab takes the leader's lock, and its leader syncs. Its session still uses the dead port, and `guardPort` (`sdk/livestore/src/shared-worker.ts:67`) neither notices that nor reconnects.

**Fix.** Each tab queries the termination lock once a second. While its worker lacks the lock, the tab pings the worker every 500 ms, and after 4 unanswered pings the store shuts down with `the shared worker has ended`. A store that opens again starts a new shared worker.

Rejected designs:
- Waiting for the lock alone. Each shared worker takes it with `steal`, so the worker of another build, which has another URL, takes and releases it while this one runs.
- Pings alone. A paused process would shut every tab down.
- Reconnecting. The tab would have to repeat the leader's initial message and renumber its open streams. It was not built.

**Cost.** One lock query per tab and second. The commits of the 3 s before the shutdown were never stored, and are lost; the error says so.

**Test.** "the other tabs shut down after the shared worker's process crashes, and open again" in `sdk/livestore/test/tabs.test.ts` failed without the fix. "a tab stays open after the shared worker of another build has taken the termination lock" covers the pings.

**Expected failure.** "a commit after the shared worker's crash is refused or stored" in the same file shows the lost commit.
