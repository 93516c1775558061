# K652: a total outage from stalled disks raises no alert

Status: open

**Found** in 0.4.0 by an independent tester of operations. No fix has been tried.

**Script.** [`operations/stalled-disks-raise-no-alert`](../repro/operations/stalled-disks-raise-no-alert/README.md) shows it, and its page has the steps and the cause.
