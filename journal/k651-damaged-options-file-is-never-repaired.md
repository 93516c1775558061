# K651: a node with a damaged OPTIONS file exits at every start

Status: open

**Found** in 0.4.0 by an independent tester of the core. No fix has been tried.

**Script.** [`core/damaged-options-file-is-never-repaired`](../repro/core/damaged-options-file-is-never-repaired/README.md) shows it, and its page has the steps and the cause.
