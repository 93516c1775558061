# K639: adding a topic during an archive outage stops a device's sync

Status: open

**Found** in 0.4.0 by an independent tester of leads from the code. No fix has been tried.

**Script.** [`leads/added-topic-stops-sync-in-archive-outage`](../repro/leads/added-topic-stops-sync-in-archive-outage/README.md) shows it, and its page has the steps and the cause.
