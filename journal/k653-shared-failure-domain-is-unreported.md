# K653: two replicas share a failure domain, and nothing says so

Status: open

**Found** in 0.4.0 by an independent tester of operations. No fix has been tried.

**Script.** [`operations/shared-failure-domain-is-unreported`](../repro/operations/shared-failure-domain-is-unreported/README.md) shows it, and its page has the steps and the cause.
