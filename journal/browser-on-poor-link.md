# A browser on a poor link

## Problem

The gains for poor links were measured with the harness, whose devices use the Go SDK. Nothing showed that a TypeScript device has them too.

## Method

The `poor-link` mode of `sdk/client/bench`; [testing the SDKs](../sdk/client/bench/main.ts) has the command. Chromium with IndexedDB follows `depot.json` in key scope, at 2,000 events/s. It commits copies of 800 of the depot's events in 120 s, with their keys, and drops a conditional one if its job has changed.

A proxy gives it 3 and 0.5 Mbit/s and 200 ms. The outages last 4, 4, 10 and 2 s, and the second and fourth are silent. That is eight times the workload's rate, so the p99 is set by the longest outage and is not comparable with the harness's. The proxy has no stalls and no varying round trip. Latencies omit events from within an outage, but include those that one interrupts.

Each run had the released SDK and server beside the current ones, on a machine with two to six runnable threads for each core. Run 3 met the highest load.

## Measurements

Times are in seconds, for runs 1, 2 and 3.

| Figure | Released | Current |
|---|---|---|
| Commit to visible, p50 | 0.21, 0.78, 48 | 0.16, 0.17, 0.62 |
| p90 | 9.0, 10.8, 99 | 0.71, 0.95, 3.3 |
| p99 | 13.2, 16.2, 108 | 5.4, 4.7, 8.5 |
| Receive lag, p90 | 3.9, 4.4, 11.2 | 1.1, 1.1, 4.1 |
| p99 | 6.6, 7.0, 13.8 | 4.2, 3.5, 8.5 |
| Downloaded bytes per event | 114, 112, 114 | 60, 60, 57 |
| Uploaded bytes per commit | 488, 483, 548 | 379, 382, 367 |
| Dropped events | 23, 18, 86 | 14, 9, 11 |

In run 2, the first own event was visible 1.1, 1.6, 1.2 and 1.1 s after the four outages. With the released version it took 5.1, 6.4, 1.4 and 6.7 s.

The SDK needed no change. The remaining tail matches the link: after 10 s offline, the device needs about 1 s to connect and 5 s to catch up, and a real conflict waits for that download, [as in Go](uploads-during-catch-up.md). That is computed, not traced.
