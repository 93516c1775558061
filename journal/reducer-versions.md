# Reducer versions

## Problem

Version 1 of an app ignored `order_cancelled`, as the docs advise. Version 2 reduced it and opened the same storage.
Its view lacked the cancellation, its state was `live`, and a claim of that order was confirmed. In a browser, a
tab with version 2 showed the view that an owner with version 1 stored, so its own events vanished.

The head was not stored either. A device killed during its first sync reported a lag of 0 after an offline restart.

## How to rebuild

Only the last option was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| Delete the view and sync from seq 0 | An app that is updated and then goes offline has no data. Callbacks repeat the log, and pending events are replayed on a partial view. |
| A second state machine on the WebSocket, switched at the head | Callbacks, streams and outcomes would start in the middle of its run, at the old cursor. The machine needs a mode in which it neither pushes nor reports. |
| The app migrates the view | It cannot recover an ignored event. |
| **Read blocks over HTTP up to the old cursor, switch there, then connect** | The old view gets no new events meanwhile, and React Native needs a `fetch` that streams. |

With the last, the promises follow from the structure: a machine without a connection decides nothing, and a cursor
that does not move repeats nothing. The new reducer could not have advanced the old view anyway. A switch that takes
a finished view does not depend on where that view came from, so a downloaded one can use it, once it also moves the
cursor and resolves the pending events in between.

Go stores the second view in a table and renames it. TypeScript's logs cannot be renamed without an IndexedDB
upgrade, so it writes a full copy, as its compaction does; other tabs follow that copy with no new code.

The first Go version created its two new tables in the migration. With 16 KiB pages, a new file then left no room
for a commit under the 200 KB limit of the test of a full disk. They are now created on first use.

## Cost

A depot log of 1,000,000 events on three local nodes, a view of 100,000 keys, SQLite, and a commit every 20 ms.
The runs alternated on a shared 32-core machine with a load average of about 40, so they show only that the two
are alike. The storages of the rebuilds were written by commit 4a471a4. Each rebuilt view had the checksum of a
first sync's, also in one run for each SDK in which the node was killed for 7 s.

| | First sync, s | Rebuild, s | Slowest commit in a first sync, ms | In a rebuild, ms |
|---|---|---|---|---|
| Go | 1.7, 1.4, 1.7 | 1.3, 1.2, 1.3 | 382, 156, 163 | 187, 310, 388 |
| Node.js | 10.3, 11.2, 13.1 | 14.2, 11.1, 13.4 | 774, 902, 948 | 628, 515, 551 |

## Tabs

An older owner must not replay a newer tab's commit. A broadcast can arrive after the commit, or never at a
suspended tab. Web Locks named by version would tell who is open, but are not ordered with the commits either. So a
tab appends its version to a log no later than its first commit, and the owner reads that log in the transaction
that reads commits.

Only opening a store can lower the stored version, and a running newer tab raises it again. That separates a
rolled-back release from an old tab that resumes, without a list of the open tabs. A newer tab that is suspended
for more than the takeover timeout counts as closed: the view is then rebuilt twice, and a commit that it makes
before it reads the storage again may be decided by the older version, as after any downgrade.

A stopped older tab still accepts commits. Refusing them would lose what its user has typed, and to the newer
version they are the same as events that were pending at the upgrade.

## Start views

An app that bundles a view may raise its version and forget the bundle. A rebuild therefore begins at `start` only
if that names the current version. A view before the first event holds data that no log has, so the storage keeps it.

## Partial views

Each checkpoint stores the head and the start of the catch-up. That does not cover a device that has heard of no
head yet, so `hasSynced` is stored too. A storage of format 2 has none of them. It counts as synced if it has any
event, because the alternative marks every upgraded offline device as partial.
