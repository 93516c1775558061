# K361: stalled writes of snapshot parts delay a node's reads of other stores

Status: fixed

A developer reproduced this gap in [K339](k339-stalled-calls-block-peer-replies.md). With a budget of 256 MiB and 12 stalled writes of forwarded parts, a node took 8 s instead of under 0.1 s to read another store from a healthy peer (L8).

## Cause
`acceptCall` waited without a limit for the memory of an argument over 16 KiB. Its goroutine also receives the replies to the node's own calls.

## Fix
The wait ends 1 s after the latest such reservation, and the call is then refused. So stalled calls block a connection once. Calls that keep completing cause no refusal, which would make the worker upload the part again.

## Test
`TestStalledLargeCallsBlockTheConnectionOnlyOnce` deadlocked without the fix. The script held, with and without its control.

## Cost and limits
While the share is full and writes take over 1 s, a replica refuses parts, and the worker uploads them again. Faster writes still delay the replies behind them, by up to 1 s each.
