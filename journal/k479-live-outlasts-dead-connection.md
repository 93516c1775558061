# K479: in an idle store, the state `live` outlasts a dead connection by 22 s

Status: open

**Symptom.** A connection fails silently just after a heartbeat, in a store that has had no event for over two minutes. A device that only reads stays `live` for 22 s. With recent events, it is at most 7 s. `syncedAt` and `waitUntilSynced` stay [correct](freshness.md).

**Cause.** Only an overdue heartbeat shows the failure. The node raises the interval of an idle store from 5 to 20 s, and the device allows 2 s of lateness.

**Considered.** A shorter default costs writes on the nodes and keeps a phone's radio active, so a device has to ask for a [contact interval](contact-interval.md).

**Test.** `TestKnownBugIdleStoreDetectsADeadConnectionLikeAnActiveOne` in `internal/server/gateway/delivery` runs the node's heartbeat schedule against the Go device's tracker in virtual time. It expects 7 s, and gets 22 s. It does not cover delays between nodes, which the state ignores by design.
