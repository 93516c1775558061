# K649: one flipped bit in a table file stops a single node

Status: open

**Found** in 0.4.0 by an independent tester of the core. No fix has been tried.

**Script.** [`core/single-node-exits-on-damaged-table`](../repro/core/single-node-exits-on-damaged-table/README.md) shows it, and its page has the steps and the cause.
