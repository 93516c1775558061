# K629: writers that wait for a turn in one store stall all other stores

Status: open

**Found** in 0.4.0 by an independent tester of limits. No fix has been tried.

**Script.** [`limits/turn-queue-stalls-other-stores`](../repro/limits/turn-queue-stalls-other-stores/README.md) shows it, and its page has the steps and the cause.
