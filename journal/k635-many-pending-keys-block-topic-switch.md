# K635: over 1,024 pending keys under a revoked prefix stop a device permanently

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/many-pending-keys-block-topic-switch`](../repro/devices/many-pending-keys-block-topic-switch/README.md) shows it, and its page has the steps and the cause.
