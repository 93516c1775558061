# Marks on malformed events

**Problem.** One event that the reducer fails on stopped every device of its store until the next release of the app, and the devices disconnected, so operators saw nothing.

## Storage

| Option | Result |
|---|---|
| An event in the log | It changes the log, and lies behind the event at which devices stop. |
| A new Raft operation and table | A released follower stops at an unknown operation, so marks would have to wait for a finished upgrade. Snapshots, digests and backups all need new code. |
| **A tombstone under a reserved client ID** | Chosen. No format changes. Released nodes replicate, snapshot, verify and back it up. A released restore refuses the ID instead of losing the mark. |

## Delivery

Sending the marks in every `Welcome` would cost each of 1.5 million connections a read, and would not reach a rebuild, which reads over HTTP. Polling over HTTP would leave stopped devices invisible. So a device asks only after a failure: it connects with `failed_seq`, gets no events, and appears in the device list. Its gateway reads the marks once for all stopped devices of the store, every 2 s.

The device shows `stopped` only once a node has no mark for the event. Otherwise `waitUntilSynced` would fail on every new device of a store with a mark. That first answer comes from all reachable replicas, because a lagging one would have the same effect.

Devices do not store marks. The state machines know nothing of them: the SDKs put them behind `skipEvent`.

A tab used to give up the ownership by stopping. It now does so once for each failure and each new tab, which may have a corrected reducer.
