# K650: one flipped bit keeps a single node from starting

Status: open

**Found** in 0.4.0 by an independent tester of operations. No fix has been tried.

**Script.** [`operations/bit-flip-stops-single-node`](../repro/operations/bit-flip-stops-single-node/README.md) shows it, and its page has the steps and the cause.
