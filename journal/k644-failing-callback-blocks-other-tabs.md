# K644: an unfinished `onOutcome` blocks receipts and `waitUntilSynced` in the other tabs

Status: open

**Found** in 0.4.0 by an independent tester of the TypeScript SDK. No fix has been tried.

**Script.** [`typescript/failing-callback-blocks-other-tabs`](../repro/typescript/failing-callback-blocks-other-tabs/README.md) shows it, and its page has the steps and the cause.
