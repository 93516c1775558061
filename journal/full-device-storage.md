# Full device storage

**Problem.** A browser counts a transaction's additions against the quota, but not its deletions. To escape a full
quota, release 0.3.0 deleted uploaded pending rows ahead of their checkpoint. A reload and a restore then lost those
events ([K3](k003-full-quota-discards-uncounted-events.md)). The early deletion also caused K52, K165 and K182, and
needed a marker that was written by deleting reserved rows.

**Rule.** A pending row leaves only with or after its checkpoint. A reserve of 960 KiB holds space for that. Commits need
the reserve, and only the owner deletes it or, after the open, adds it again. A checkpoint that does not fit stays in memory
and is merged into the next, so the storage engine only runs a batch or throws `QuotaError`.

## The reserve

The origin had a quota of 8 MiB, filled with other rows. The reserve was deleted, and a write of 200 KB was retried.

| Reserve | Chromium | Firefox |
|---|---|---|
| One row of 512 KiB | Fitted after 7 ms | 3 ms |
| One row of 1,100 KiB | 9 ms | 4 ms |
| 16 rows of 32 KiB | Not within 20 s | 4 ms |

So the reserve has large rows, which Chromium keeps in files. A reserve that grows with the pending events was not built:
it halves the offline capacity, and the view's changes have no bound in the events' size.

## What failed

- **Postponing the rewrite of the view log** made the checkpoint smaller, but the log then filled the quota, and nothing
  fitted again.
- **Retries used up the reserve in Chromium.** With a retry for each refused commit, a full store of 8 MiB reported a
  usage of 20 to 35 MB and refused commits for over 60 s. The first guess was large values that wait for a garbage
  collection; a probe before each retry did not help. A trace of each transaction with the usage showed that an abort
  left about 715 KB if it had deleted 330 KB of small rows, which fits an undo log, and about 45 KB otherwise.
  Now a large checkpoint deletes in a second transaction, only a timer retries, the own events shrink to a quarter at
  each retry, their rows have 256 KiB, and the reserve has 960 KiB instead of 512 KiB. These were not measured apart. The
  tests that fill, upload and commit again then took 4.6 to 6.9 s.
- **One reserved row of 1 MiB, or of 960 KiB,** never fitted again in Firefox, although 7 MB of pending rows were
  deleted: the usage stayed at 7.5 MB. The abort of that write did not start the cleanup that releases the database's free
  pages, probably because such a value gets its own file. The reserve is now two rows of 480 KiB.

A crash between the two transactions leaves superseded rows. An open skips them, as a tab that follows the logs does.

## Found by an independent test

- **Small rows stalled Chromium.** The tests had filled the quota with rows of 500 KB, which are files. With commits of 50
  events of about 130 bytes, the usage ended up to 11 MB above a quota of 16 MiB, because of undo logs and LevelDB's
  log. The reserve then freed nothing usable, or the first part of the upload took it. Everything was uploaded, but commits
  failed for the whole 40 to 50 s of two runs (4 and 16 MiB), and until a reload in a third. Release 0.3.0 took 15 and 20 s, probably because its
  early deletions wrote enough for a compaction. `clear()` of an object store started none, nor did the deletion of a missing
  database. Creating and deleting one does, so each retry now does that in Chromium. With quotas of 4, 8, 12 and 16 MiB, commits
  worked again 9, 11, 14 and 19 s after the start of the upload (one run each, polled every 3 s). Without that, the new test failed in one of two runs.
- **A refused commit discarded own events after a mismatch,** when they were the only copy: 4 of 7 acknowledged events were
  lost. A mismatch used to end the ownership, and with it all discards. The tab now remembers the mismatch until a node
  accepts its cursor. It is not stored, so a reload without a connection can still discard, and counts that.
- **A full SQLite disk stopped the store before its recovered events were pushed,** because only pending rows were counted.
- Not fixed, and safe: a recovery copies the own events before it deletes them, so 2.8 MB of them could not be recovered in a quota of 8 MiB
  that also held the retained events. A file of 0.3.0 that was closed cleanly does not open on a full tmpfs, because of its migration.

## SQLite

An open writes a marker and copies the WAL into the main file, so that later overwrites are noticed. If either fails, the
store is now read-only until it is opened again ([K6](k006-overwrite-during-transaction.md)). That replaces the
resumption of a marker cycle after a crash.

A full disk used to stop sync at once, which stranded the pending events. Now the store makes no further write, uploads
them, and then stops. SQLite has no reserve: a deletion frees no disk space there, so the app must free it anyway.

## Old tabs

IndexedDB version 4 keeps the tabs of earlier releases out. `onblocked` cannot report one that stays open: a request that
is queued behind a blocked one gets no event. So the open fails after 5 s if the database still has an earlier version.

## Cost

960 KiB for each IndexedDB database, and one more read before a commit of a tab that is not the owner. Commits fail until
the site frees space if the view's changes exceed the reserve and the kept own events, or if an earlier release has left
the storage full. The marker of 0.3.0 is ignored, so the events that it counted are uncounted if a restore precedes the
first sync after the upgrade.
