# K637: a topic device stays stopped at an event that a restore has removed

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/topic-device-stays-stopped-after-restore`](../repro/devices/topic-device-stays-stopped-after-restore/README.md) shows it, and its page has the steps and the cause.
