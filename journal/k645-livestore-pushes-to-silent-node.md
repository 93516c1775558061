# K645: LiveStore pushes to a hung node for 130 s while others write

Status: open

**Found** in 0.4.0 by an independent tester of the TypeScript SDK. No fix has been tried.

**Script.** [`typescript/livestore-pushes-to-silent-node`](../repro/typescript/livestore-pushes-to-silent-node/README.md) shows it, and its page has the steps and the cause.
