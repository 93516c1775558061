# K631: cursor checks share one FIFO semaphore

Status: open

**Found** in 0.4.0 by an independent tester of the HTTP API. No fix has been tried.

**Script.** [`serving/cursor-checks-delay-other-stores`](../repro/serving/cursor-checks-delay-other-stores/README.md) shows it, and its page has the steps and the cause.
