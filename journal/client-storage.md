# The Go SDK's storage

## The problem

A commit must be on the local disk before it returns, and the view, the cursor and the pending events must agree
after a kill at any instant. (LiveStore 0.4.0 left a device that could not start after 15 of 104 kills.) Yet a
device has to answer an offer within about a round trip, and to catch up at 150,000 events/s, while SQLite
inserts about 160,000 rows a second.

## Options

| Design | Consequence |
|---|---|
| The reducer runs SQL, in one transaction for each batch | Every replay of the rebase queue is a transaction and a rollback, and every frame waits for the disk. Catch-up cannot exceed the insert rate. Not built. |
| Store the log and rebuild the view at each start | A start takes as long as a catch-up, and a depot's log is 5 million events. Not built. |
| View in memory, checkpoints in the background | Chosen. Only a commit waits for the disk. The view must fit in memory. |

Losing a checkpoint is safe, because the server sends the same events again. Checkpoints are therefore summed for
200 ms, or for as long as the previous write takes, and a key that changes often is written once.

## Decisions

- **Callbacks run before the checkpoint that forgets their outcome.** A crash can repeat an outcome and cannot
  lose one. The other order would lose "your claim was dropped" without a trace.
- **A failed write stops the store.** After a failed fsync nobody knows whether the commit is on the disk, and
  carrying on could reorder commits at the next start.
- **The lock is SQLite's own** (`locking_mode=EXCLUSIVE`), so a killed process leaves no stale lock. The SDK never
  opens an existing file itself: closing any descriptor would release the process's POSIX locks on it.
- **The last 1 MiB of confirmed events is stored too**, one row for each checkpoint. Without it, a stream whose
  cursor is one event behind could not resume offline after a restart, and nothing could be recovered after the
  server is restored from a backup.
- **Recovery keeps event IDs.** The device commits its retained events again under their IDs, and the server's
  deduplication sorts out which ones the backup has. No search for the point of divergence is needed.
- **No goroutine waits for work** except the one that reads the socket. The writer and the saver start on demand.
  A connected idle device takes 22 KB of heap and stack, including the node's end (`BenchmarkIdleStore`).

## Measurements

`go test ./client -run xxx -bench . -benchtime 1x`: one million `depot.json` events from three nodes in the same
process, timed from `Open` until `Close` has made the head durable. 10 of 32 virtual cores of an AMD EPYC machine
whose load average was 38 to 56 from other work, so these figures are low and noisy. Three runs each.

| Reducer | Events/s | Seconds in the reducer | Seconds in `Close` |
|---|---|---|---|
| The depot's app (job revisions) | 352,000 to 378,000 | 0.4 | 0.04 to 0.06 |
| `encoding/json` on each payload, which is stored under job and type | 79,000 to 81,000 | 5.7 to 5.9 | 1.0 to 1.3 |
| `encoding/json` on each payload, a new key for each event | 59,000 to 71,000 | 6.2 to 7.3 | 1.1 to 1.7 |
| None: `Reader.Stream`, with a cursor for each event | 495,000 to 553,000 | | |

The target of 150,000 holds for the depot's app and is missed with the two JSON reducers. Those alone allow only
about 170,000 events/s on this machine. The rest of their time is on the sync goroutine too: in a profile, 2 s for
each million events went to merging writes into the large view, 0.9 s to summing checkpoints and 0.7 s to
decompression. The guess that SQLite would be the limit was wrong: it runs beside the reducer and adds only the
last write. The next step would be to decompress and merge on other goroutines.

Changes, each by itself, one run each at a load average of 25 to 32 (the two JSON reducers):

| Change | Events/s | `Close` | Result |
|---|---|---|---|
| 4 KiB pages | 84,000 and 76,000 | 1.8 and 1.9 s | |
| 16 KiB pages | 100,000 and 81,000 | 0.9 and 1.2 s | Kept. One commit went from 0.8 to 1.1 ms. |
| Also sum checkpoints on the saver, by sorting | 87,000 and 81,000 | 1.0 and 1.4 s | No gain above the noise, and it needs back pressure. Reverted. |

With 64 concurrent writers, group commit brings a commit from about 1 ms to 0.04 to 0.07 ms of elapsed time.

## The view as a log

With a reducer that parses and stores every event, a million events took 9.2 and 10.9 s (8 cores, one run), of which the reducer had 5.0 and 5.7 s. The profile gave, for each million events:

| Where | Seconds | Goroutine |
|---|---|---|
| Merging writes into the view's map | 1.9 | Sync |
| Reading and decompressing | 1.05 | Sync |
| Summing checkpoints | 0.75 | Sync |
| SQLite | 7.5 | Saver; the last 0.85 s delay `Close` |

So the earlier conclusion held only by a margin: any gain on the sync goroutine would have run into SQLite at 133,000 rows a second. That is why summing on the saver had shown no gain. A row for each key also dirties a 16 KiB page for each change to a large view.

| Option | Consequence |
|---|---|
| Fewer checkpoints during catch-up | The rows still cost 6 µs each, and then after the catch-up instead of beside it. Not built. |
| One log that is rewritten when it has doubled, as in TypeScript | A commit would wait for the whole rewrite. Not built. |
| 256 logs by the key's hash, compacted in turn | Chosen. A checkpoint appends at most 256 rows, and compacts about four times what it added. |

Compacting the shard that grew most was rejected, because a deletion makes much garbage from little growth and would never get its turn. The machine reports the view's size, so that a view that only grows is never compacted.

The saver now also merges the checkpoints, and one envelope is read and decompressed ahead during a catch-up. One profiled run afterwards, in seconds for each million events:

| Change | Before | After |
|---|---|---|
| The log: the saver's CPU time | 7.5 | 2.5 |
| The log: `Close` | 0.79, 0.91 | 0.16, 0.05 |
| Merging on the saver: the sync goroutine's share | 0.75 | 0 |
| Read-ahead: the same | 1.05 | 0.33 |

What remains beside the reducer is the view's map, 2 s of cache misses and rehashing. [The journal of interfaces](interfaces.md) has the alternating runs.

## The view's table

`internal/device/keyvalue` replaces that map with a table that stores its hashes and probes for a batch of changes together, so that their cache misses overlap. I had guessed a gain of 1.5 s for a million events; it was 1.0 to 1.5. The same step made SQLite checkpoint its WAL after 100 pages, because a sync takes twice as long while that file grows, and removed two copies from loading the view. Three alternating runs on 4 cores of a shared machine:

| | Go's map | The table |
|---|---|---|
| The depot's reducer, thousands of events/s | 796, 779, 810 | 821, 779, 836 |
| JSON, a key for each job and type | 152, 151, 152 | 180, 177, 176 |
| JSON, a key for each event | 141, 146, 139 | 178, 195, 169 |
| `orders` of `bench/interfaces` (no gain) | 195, 206, 176 | 192, 183, 169 |
| The next start with `orders`, ms | 109, 97, 94 | 81, 75, 97 |
| One commit, ms (no gain above the noise) | 1.00, 0.98, 0.94 | 0.75, 1.08, 1.01 |

### The table by itself

That comparison mixed three changes, and a hand-written hash table needs a gain of its own. `BenchmarkView` in `internal/device/keyvalue` compares it with a bare `map[string][]byte`: keys of about 17 bytes, values of 40, batches of 1,000, and uniformly random updates and reads. Three alternating runs with `-cpu 2` on a heavily loaded machine. Times are the process's CPU time in ns for each operation, and memory excludes the keys and values.

| Keys | | Insert | Update | Read | Bytes for each key |
|---|---|---|---|---|---|
| 10,000 | Map | 277, 267, 292 | 99, 120, 127 | 61, 69, 72 | 79 |
| | Table | 273, 272, 263 | 100, 101, 86 | 65, 78, 67 | 94 |
| 300,000 | Map | 671, 522, 639 | 501, 372, 398 | 350, 274, 286 | 84 |
| | Table | 269, 229, 267 | 204, 191, 219 | 412, 428, 450 | 111 |
| 1,000,000 | Map | 1,122, 1,225, 1,059 | 609, 390, 533 | 400, 386, 381 | 101 |
| | Table | 134, 179, 191 | 380, 233, 257 | 802, 514, 502 | 66 |

The table stays. In large views its inserts are 2.4 to 6 times as fast by the medians and its updates twice, and loading a view or a snapshot does nothing else. It has costs: a read of a large view takes 1.3 to 1.5 times as long, probably for the added cache miss between slot and entry. A small view gains nothing. Neither is always smaller, because they grow at different sizes. No third-party map was measured.
