# Keeping a device's events through a restore

## The problems

1. A store opened from a recovery snapshot pushed its keyed and `[]` events during catch-up. They were replayed on
   an almost empty view, the reducer failed, and the server stored the tombstone for ever: it checks a replay only
   within the event's scope. A crash before a checkpoint had the same effect.
2. The snapshot took own events from the last 1 MiB of the whole log, and said nothing of older ones.
3. A device that recovered before the author of an event's dependency withdrew that event.
4. In TypeScript, a checkpoint passed the events of a callback that had thrown or whose promise rejected.
5. A random client ID that the token did not bind could not be corrected without leaving the pending events behind.

## Which view may decide an event

| Option | Result |
|---|---|
| Push nothing before the head | Every reconnect delays uploads by its backlog, and a lagging node's head can still be older than the commit's view. |
| Before the commit's position, push only events that the replay keeps | The older view can also keep an event that the newer one refuses. |
| **Store each commit's cursor, and push from there on** | Chosen. It costs nothing unless the view has gone back. |

Events without a stored position (a snapshot's, or a released storage's) wait for the head. The rule has one new
stall: a crash loses seq 11 and 12, and the server is restored to 11. The handshake accepts cursor 10, and the
event waits for 12. After a minute at a current head, the device reports that as the history mismatch that it is.

## Retaining own events

They are kept in a log of their own, 16 MiB by default. Keeping it only on disk would allow more, but the
released `getRecoverySnapshot` is synchronous and works on a closed store. The cost: with 55,572 retained events,
`openStore` on Node.js and SQLite took 120, 60 and 52 ms, against 14, 17 and 11 ms with none (alternating runs on
a busy machine).

For discarded events the device keeps a count and a range of sequence numbers. The new store subtracts each own
event that it finds in that range and that is not pending; the rest is lost. Ranges of IDs would name the events,
but every drop and every start splits a range, so they grow without bound.

## Waiting for other devices

| Option | Result |
|---|---|
| Push an event only after all its old predecessors | Restores the exact order, but one lost phone holds every device until the timeout. |
| Set a failing event aside and let later ones pass | Breaks the commit order, on which later events and the outcome callbacks rely. |
| Hold every failing event for a fixed time | An ordinary lost claim would block its device for a day. |
| **Hold a failing event while a predecessor may be missing, up to a timeout** | Chosen. |

The snapshot lists, between each two own events, the last retained event of every other client, and the cursor
at which the retained log began. If the new history passes through that cursor, the list is complete. A first
sketch kept only each client's last event overall. It deadlocks when A's conflicting event waits for B's last
event, which needs a later one of A. With the old order as the only dependency order there is no cycle.

The first version held only tombstones and replacements. That missed the commonest reducer, which returns when
the entity is absent: the event was confirmed ahead of its dependency and had no effect. A replay that reads the
view and writes nothing is now held too. Holding on any read of an absent key would also catch reducers that write
a counter, but optional keys are so common that most events would wait.

An event that is already in the rebase queue when it starts to fail cannot leave it by a message, so the device
reconnects. The default of 24 hours prefers delayed uploads to a lost acknowledged event. What remains: a real
conflict waits for the whole timeout if the retained log does not reach back to the backup.

## Limiting the wait

That remainder proved to be the usual case. In Chromium and Firefox, all later commits of a device were blocked by
one lost claim if 1.5 MB had been written since the backup, or if one HTTP event had preceded it. After 1.5 MB, so
they were by an idempotent event that never had an effect. The state was `live` throughout.

A flat hour would withdraw events of idle devices for no gain. So the timeout stays at 24 hours, and the first
blocked commit limits the rest to one hour. That time is stored, so a restart does not extend it. The hour grows
with a longer timeout, which saves a second option. The cost: on a device in use, an event whose dependency
returns more than an hour later is dropped, with an outcome. The state is now `recovering`.

## Failing callbacks

Stopping sync would skip nothing, but would need the app to reopen the store after every temporary failure, so
the call is repeated with backoff. Go's sync already waited for its callbacks. In TypeScript that would deadlock
released programs whose callback awaits a receipt, so only the checkpoint waits, and sync pauses after 4 MiB.

## Replacing a client ID

The server recognizes a duplicate by client and event ID, so a relabelled event could apply twice. The storage
keeps the former ID, adopts the log's records under it, and pushes only after a head from a linearizable HTTP
read. A push of the closed store that commits later than that read would still be repeated. Only a random ID can
be replaced, so that one user's pending events are never sent as another's.
