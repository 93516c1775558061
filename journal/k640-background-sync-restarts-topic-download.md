# K640: background tasks never finish an added topic, and upload nothing

Status: open

**Found** in 0.4.0 by an independent tester of the TypeScript SDK. No fix has been tried.

**Script.** [`typescript/background-sync-restarts-topic-download`](../repro/typescript/background-sync-restarts-topic-download/README.md) shows it, and its page has the steps and the cause.
