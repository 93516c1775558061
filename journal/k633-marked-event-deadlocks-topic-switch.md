# K633: a marked event and a revoked topic stop a device permanently

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/marked-event-deadlocks-topic-switch`](../repro/devices/marked-event-deadlocks-topic-switch/README.md) shows it, and its page has the steps and the cause.
