# K248: `accept-data-loss --yes` and `assert-disk-current` kept failing behind nginx

Status: fixed

**Found** by an independent tester of the fix of [K216](k216-late-request-accepts-later-loss.md). Behind the shipped, otherwise idle nginx, with one of five nodes paused, `accept-data-loss --yes` failed 6 of 6 times and `assert-disk-current ID` 5 of 6 (O5).

**Cause.** [K190](k190-status-fails-behind-nginx.md) left their changing request with one attempt. K216 put a hedged read before it, so that a run sent five requests, and round robin gave the last one to the same node every time.

**Fix.** With a single URL, that request is sent up to 7 times, each after 15 s of silence, as it is across several URLs. A longer `--retry-timeout` no longer makes the later attempts concurrent.

Two other fixes were rejected by reading. Hedging: the start IDs refuse a copy after a restart, but not a concurrent one, which would plan from a half-reset cluster. The `/healthz` probe between large uploads: with two upstreams, it would always take the turn of the one that answers.

**Tests.** `TestRecoveryCommandsPassASilentNodeBehindALoadBalancer` in `cmd/lineal` failed without the fix. `TestHedgeNeverSendsBoundedSequentialCopies` checks the bound.

**Rerun.** The commands succeeded 18 of 18 and 12 of 12 times. With two of three nodes paused and a real loss, `accept-data-loss --yes` succeeded in 4 of 4 runs, against 0 of 4.

**Cost.** 15 s for each copy that reaches a silent node. If all nodes fall silent after the read, the command fails after 105 s instead of 15 s. As with several URLs, a node that resumes may execute its copy beside a later one.
