# K308: a LiveStore tab with another token shuts down when the leader's tab closes

Status: open

Found by an independent tester of the clients. Two Chromium tabs with `guardAdapter` each pass a valid token as `syncPayload.authToken`, the provider's default. The tokens differ in their expiry. The first tab closes, and the second commits a note. The control gives both the same token.

The commit throws `Store has been shut down`, in 2 of 2 runs. The control held in 2 of 2.

## Cause
By reading, LiveStore's shared worker refuses a next leader whose `syncPayload` differs from the first leader's (`Store invariants changed across leader transitions`). An app that fetches a token at each page load has another payload in each tab.

## Test
[`livestore-tab-with-another-token`](../repro/sdk/livestore-tab-with-another-token/README.md) is expected to fail.
