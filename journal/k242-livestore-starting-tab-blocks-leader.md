# K242: a LiveStore tab that starts while the leader's tab closes blocks the next leader

Status: fixed

Found by an independent tester of K205's fix. In Chromium with `guardAdapter` and `disableFastPath`, a tab opened directly after the leader's tab had closed. It never finished starting, and no later commit of the other tabs was stored. That showed in 3 of 10 runs with up to 8 closed tabs each.

## Cause
It is the first fault of [K205](k205-livestore-leader-tab-closes.md). The starting tab's snapshot request still passed through the shared worker, which forwarded it to the closed leader and waited for the answer.

## Fix
The port of [K241](k241-livestore-shutdown-kills-shared-worker.md) cancels a read or a push that has no answer after 2 s, and sends it again with twice the timeout. That includes the reads of `store._dev`.

By the source, nobody cancels such a request if its own tab closes together with the leader. No run showed that. Since `guardAdapter` disables the fast path, every start sends that request.

## Test
"a tab whose snapshot request waits for a closed leader blocks no other tab" in `sdk/livestore/test/tabs.test.ts`.

## Cost
In this case the next leader starts only after the timeout. A leader that takes over 2 s for a snapshot exports it more than once.
