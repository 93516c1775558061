# How rebase interacts with cursors and streams

## The problem

A device's log is a confirmed prefix followed by pending events. The prefix only grows. The suffix is
rewritten all the time: another device's event lands in front of it, and the rebase function replaces or
drops its events. A reader that remembers a row number is therefore wrong in both directions:

| Step | Rows | Reader |
|---|---|---|
| 1 | `c1 c2 A` | reads three rows, offset 3 |
| 2 | `c1 c2 X A` | reads `A` again and never sees `X` |

A sequence number in place of the offset changes nothing, because `A` had the provisional number 3.
LiveStore's first stream design paged this way; its release shows confirmed events only. An undo timeline
needs the pending events too, offline above all.

## Options

1. **Confirmed events only.** Correct, and the default here. Not enough for timelines.
2. **A queue of changes for each consumer.** The store appends `pending`, `rollback` and `confirmed` messages
   as they happen. A slow consumer makes the queue grow or blocks sync, and a saved cursor needs the queue on
   disk for ever. In a depot, a device with 5 pending events rebases at each 10 ms frame: 600 messages a second
   that a slow consumer has no use for.
3. **A rebase generation in the cursor.** Small, but after any rebase the only answer is "discard all pending
   events". The rollback cannot name them, and an event confirmed in place is rolled back too.
4. **The cursor describes what the consumer holds, and messages are a difference.** Chosen. The next messages
   are a pure function of the cursor, the confirmed events after it, and the device's current pending events.
   The store keeps nothing for a consumer. A slow consumer skips intermediate rebases, and live delivery,
   paging and resuming after a restart are one code path (`internal/device/eventstream`).

## The cursor

- The confirmed position, as the server's token. Without pending events that is the whole cursor, so it also
  works over HTTP and SSE.
- The IDs of the **shown** pending events, as ranges. IDs are `<prefix>.<counter>`, so an offline backlog of
  any length is one range.
- Digests of the shown versions, because a replacement keeps its ID.
- The IDs of the **open** events: shown at some time, and without a final message so far. A rebase that drops
  an event is tentative until its tombstone commits, so it is only a rollback. The open set is what lets a
  later `dropped` message reach exactly the consumers that saw the event.

One digest through all shown versions was the first design. It fails a common case: `A` is confirmed in
place, and `B` behind it is replaced. The digest no longer matches, nothing says which event changed, and `A`
gets a needless rollback. One digest for each event is exact, but a cursor accompanies every message, so a
backlog of 10,000 events would produce 400 MB of cursors. The token holds the first 8 digests and the sum of
the others, which is updated in constant time. A running stream keeps all digests in memory and is exact. A
resumed one checks the sum against the versions that it can see, and otherwise rolls back from the ninth
event, which is always safe.

## Rules

1. A confirmed event that is the first shown event, with the same digest, is confirmed in place. Any other
   confirmed event that passes the filter is preceded by a rollback of all shown events.
2. Pending events are shown only when the consumer's confirmed position equals the device's. They were
   replayed on that prefix and on no other.
3. At that position, the shown events are compared with the pending ones. The differing suffix is rolled
   back, open events that are resolved get `dropped` or `refused`, and the new suffix is shown.

## Crashes

Streams run ahead of the device's checkpoint, so that delivery does not wait for a disk. After a crash a saved
cursor can be ahead of the store, which then still lists as pending an event that the consumer saw confirmed.
By rule 2 the stream waits until the store has received those events again. A drop does not move the confirmed
position, so that rule cannot cover it: `dropped` waits for the checkpoint instead.

## Where confirmed events come from

The device keeps the last 1 MiB, in memory and in its storage, so a consumer that is slightly behind resumes
offline. Older events come from the server, in its stored blocks. Sync never waits for a consumer.

That limit failed [the full fleet](storm-on-separate-machines.md#why-seven-depots-did-not-drain). A live stream that
once fell 1 MiB behind read from the server, so its device downloaded every event twice. On a link that carries the log
once but not twice, it never came back, and the device's own writes starved. The device now keeps up to 32 MiB of
unread events for a live stream, in memory only, so a device without streams pays nothing.

## Evidence

- With two devices committing 1,000 events/s over loopback, an offset pager skipped 211 and repeated 211 of 2,000
  events in one run. The cursor pager beside it read the log exactly (`TestOffsetPagerIsCaughtAndCursorPagerIsNot`).
- The property test of `internal/device/eventstream` interleaves commits, pulls, rebases, checkpoints, crashes and partial
  reads. It failed for each of three bugs put in on purpose: confirming in place by ID alone, showing pending
  events to a consumer that is ahead of the device, and trusting a resumed cursor without checking the sum.
- A backlog of 20,000 pending events has cursors of under 300 characters.
