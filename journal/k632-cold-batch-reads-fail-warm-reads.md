# K632: batch reads that wait for the archive make local ones fail

Status: open

**Found** in 0.4.0 by an independent tester of leads from the code. No fix has been tried.

**Script.** [`leads/cold-batch-reads-fail-warm-reads`](../repro/leads/cold-batch-reads-fail-warm-reads/README.md) shows it, and its page has the steps and the cause.
