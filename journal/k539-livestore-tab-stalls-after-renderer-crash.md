# K539: after one LiveStore tab crashes, the others silently store and sync nothing

Status: fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** A web app has two tabs. The renderer process of the first one crashes, as when it runs out of memory. The user commits in the second. It needs Chromium. The second tab shows the commit without an error, but never stores it, and gets no remote event. In a longer run, a third tab did not open, and a reload lost the commit.

**Script.** `connectors/livestore-tab-stalls-after-renderer-crash`, which the test has replaced. Its control: the first tab closes normally, and the commit reaches the log.

**Cause,** at commit 2bc2600b. Chromium runs LiveStore's shared worker in the process of the first tab, so it ends too, and its lock `livestore-shared-worker-termination-lock-STORE` is released. The second tab takes the leader's lock, and its leader syncs. Its session still uses the dead port, and `guardPort` (`sdk/livestore/src/shared-worker.ts:67`) neither notices that nor reconnects.

**Fix.** Each tab queries the termination lock once a second. While its worker lacks the lock, the tab pings the worker every 500 ms, and after 4 unanswered pings it gives the worker up.

At first the store then shut down, and lost the commits of those 3 s. Reconnecting had been rejected as too involved, but the tab already numbers its requests and relays its leader's port. It now starts another shared worker, repeats its reads and ends its streams, which the session takes for a change of the leader. The leader accepts one initial message, so `LeaderRelay` answers the next worker's itself, cancels the previous worker's requests and gives each worker its own range of IDs.

Rejected designs:
- Waiting for the lock alone. Each shared worker takes it with `steal`, so the worker of another build, which has another URL, takes and releases it while this one runs.
- Pings alone. A paused process would make every tab reconnect.

**Cost.** One lock query per tab and second. Commits wait in the tab's memory for about 3 s.

**Limit.** If the worker's script no longer loads, as offline without a cache, the store shuts down with `commits may be lost`.

**Tests.** In `sdk/livestore/test/tabs.test.ts`, "the other tabs store their commits and keep syncing after the shared worker's process crashes" replaces the expected failure and the test of the shutdown. The three after it end only the shared worker, pause it, and make its start fail. "a tab stays open after the shared worker of another build has taken the termination lock" covers the pings.
