# K338: a stream that reads history on an isolated node omits `stale`

Status: fixed

A developer reproduced it from a reading of the code. A node without a replica served a stream of 40 MB while the other nodes were paused. The stream ended after 10.1 s without `stale`. One that had caught up got `stale` after 1.1 s (G6).

## Cause
`Follower.Peek` read the feed's status only between reads of the log, and such a read waits 10 s for a remote replica.

## Fix
A feed that becomes stale interrupts the reads of the followers that have not reported it. They report it, and read again.

## Test
`TestFollowerReportsStalenessDuringABlockedRead` failed without the fix. The script (`repro/serving/catching-up-stream-omits-stale` in commit 89e89fa) holds, with and without its control.

## Cost
An interrupted follower loses its position in the catch-up lane, once for each period of staleness.
