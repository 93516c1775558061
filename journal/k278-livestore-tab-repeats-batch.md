# K278: a LiveStore tab commits a batch twice after the leader's tab shuts down

Status: open

Found by the author of [K264](k264-livestore-starting-tab-misses-rebase.md)'s fix, in 1 of 6 loads with that fix. Three Chromium tabs with `guardAdapter` and `disableFastPath` each committed about 10 notes/s beside another device, on a busy machine. The leader's tab shut its store down. The server's log has five notes of the third tab at seqs 85 to 89 and again at 161 to 165, against B4. The remaining tabs' views equal that log.

## Cause
Unknown. The order suggests that the old leader stored the batch, and that `SessionLog.#findStoredPushes` did not recognize it in the next leader's log. The tab had already stored nine notes across rebases, so it had probably received its first status, after which K264's fix changes nothing in the session. The same load was not repeated without that fix, so a regression is not excluded.

## Test
None. It has not repeated.
