# K339: stalled peer calls delay a node's reads of other stores

Status: fixed

A developer reproduced it from a reading of the code. After 72 forwarded reads of one store's stalled file, a node took 8 s instead of under 0.1 s to read another store from a healthy peer (L8).

## Cause
At 64 running calls, `acceptCall` blocked the reader of the bulk connection, which also receives replies.

## Fix
A call waits for its slot on its own goroutine, and is refused after 4 s.

## Test
`TestExcessCallsWaitWithoutBlockingTheConnection` deadlocked without the fix. The script (`repro/serving/stalled-calls-block-peer-replies` in commit 284f5ea) holds, with and without its control.

## Cost and limits
One goroutine for each waiting call. While 64 calls are stalled, the node serves no other call, so its peers need another replica. An argument over 16 KiB still blocked the reader ([K361](k361-large-calls-block-peer-replies.md)).
