# K638: removing a topic offline stops a device that has passed a marked event

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/marked-event-blocks-offline-topic-removal`](../repro/devices/marked-event-blocks-offline-topic-removal/README.md) shows it, and its page has the steps and the cause.
