# K641: the option `topics` makes the open fail on a full disk

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/topics-option-fails-open-on-full-disk`](../repro/devices/topics-option-fails-open-on-full-disk/README.md) shows it, and its page has the steps and the cause.
