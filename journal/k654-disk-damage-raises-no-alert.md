# K654: a disk that returns damaged data raises no alert in a replicated cluster

Status: open

**Found** in 0.4.0 by an independent tester of operations. No fix has been tried.

**Script.** [`operations/disk-damage-raises-no-alert`](../repro/operations/disk-damage-raises-no-alert/README.md) shows it, and its page has the steps and the cause.
