# K308: a LiveStore tab with another token shuts down when the leader's tab closes

Status: fixed

Found by an independent tester of the clients. Two Chromium tabs with `guardAdapter` each pass a valid token as `syncPayload.authToken`, the provider's default. The tokens differ in their expiry. The first tab closes, and the second commits a note. The control gives both the same token.

The commit throws `Store has been shut down`, in 2 of 2 runs. The control held in 2 of 2.

## Cause
By reading, LiveStore's shared worker refuses a next leader whose `syncPayload` differs from the first leader's (`Store invariants changed across leader transitions`). An app that fetches a token at each page load has another payload in each tab.

## Fix
A new leader's tab first sends its request with a port that has no peer. A refusal contains the first leader's payload. The tab then gives that payload to the shared worker, and relays the worker's port to restore its own in the leader's initial message.

One constant payload for the shared worker was rejected: it would refuse a new tab beside one of 0.2.0.

## Test
"the next leader uses its own syncPayload" in `sdk/livestore/test/tabs.test.ts`.

## Cost
If the payloads differ, the messages between the shared worker and the leader pass through the main thread of the leader's tab, and the shared worker still logs its refusal.
