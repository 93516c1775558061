# K539: after one LiveStore tab crashes, the others silently store and sync nothing

Status: open

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** A web app has two tabs. The renderer process of the first one crashes, as when it runs out of memory. The user commits in the second. It needs Chromium. The second tab shows the commit without an error, but never stores it, and gets no remote event. In a longer run, a third tab did not open, and a reload lost the commit.

**Script.** `repro/connectors/livestore-tab-stalls-after-renderer-crash`. The first tab closes normally, and the commit reaches the log.

**Cause.** Chromium runs LiveStore's shared worker in the process of the first tab, so it ends too, and its lock `livestore-shared-worker-termination-lock-STORE` is released. The second tab takes the leader's lock, and its leader syncs. Its session still uses the dead port, and `guardPort` (`sdk/livestore/src/shared-worker.ts:67`) neither notices that nor reconnects.
