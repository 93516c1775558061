# K647: a device that returns to the whole store retains no event for offline reads

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/no-offline-reads-after-leaving-topics`](../repro/devices/no-offline-reads-after-leaving-topics/README.md) shows it, and its page has the steps and the cause.
