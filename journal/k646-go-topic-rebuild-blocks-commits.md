# K646: in Go, the rebuild of a topic device blocks all commits and queries

Status: open

**Found** in 0.4.0 by an independent tester of devices. No fix has been tried.

**Script.** [`devices/go-topic-rebuild-blocks-commits`](../repro/devices/go-topic-rebuild-blocks-commits/README.md) shows it, and its page has the steps and the cause.
