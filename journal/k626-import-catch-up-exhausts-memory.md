# K626: a node that missed an import exhausts its memory at every start

Status: open

**Found** in 0.4.0 by an independent tester of limits. No fix has been tried.

**Script.** [`limits/import-catch-up-exhausts-memory`](../repro/limits/import-catch-up-exhausts-memory/README.md) shows it, and its page has the steps and the cause.
