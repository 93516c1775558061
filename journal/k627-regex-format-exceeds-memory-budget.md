# K627: 32 pushes of 21 KB take a node past 3 GiB

Status: open

**Found** in 0.4.0 by an independent tester of the HTTP API. No fix has been tried.

**Script.** [`serving/regex-format-exceeds-memory-budget`](../repro/serving/regex-format-exceeds-memory-budget/README.md) shows it, and its page has the steps and the cause.
