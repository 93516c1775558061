# K190: `status` and `admin` failed behind nginx while a node was paused

Status: fixed

An independent tester of the operator's tools found it. With one of five nodes paused, 3 of 12 commands failed after 15 s.

## Cause
The fix of [K155](k155-backup-start-fails-behind-nginx.md) hedges the attempts that follow a silent one. These commands have a retry timeout of 3 s, so they made no second attempt.

## Fix
With a single URL, they hedge their first attempt. A longer retry timeout would have delayed the error for a cluster that is down.

The requests of `accept-data-loss` and `assert-disk-current` are left out, because no test shows that concurrent copies of them are safe. [K248](k248-recovery-commands-fail-behind-nginx.md) covers them.

## Test
`TestOperatorCommandsPassASilentNodeBehindALoadBalancer` in `cmd/lineal` failed without the fix. Through nginx, all 12 commands then succeeded.

## Cost
A request that takes over 0.2 s is repeated. While a node is silent, `status` takes 2 s, and so sends four requests.
