# K636: a count in `rebase` exhausts the memory, and no pending event uploads

Status: open

**Found** in 0.4.0 by an independent tester of the TypeScript SDK. No fix has been tried.

**Script.** [`typescript/count-in-rebase-exhausts-memory`](../repro/typescript/count-in-rebase-exhausts-memory/README.md) shows it, and its page has the steps and the cause.
