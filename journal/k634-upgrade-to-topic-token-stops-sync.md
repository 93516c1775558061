# K634: an app upgrade to topic tokens stops a device that has a pending whole-store event

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/upgrade-to-topic-token-stops-sync`](../repro/devices/upgrade-to-topic-token-stops-sync/README.md) shows it, and its page has the steps and the cause.
