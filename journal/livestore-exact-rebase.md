# Exact LiveStore rebases, and pending events that fail in one

## Problem
One rebase could leave a state that differed from a replay for good: with a table without a primary key, `autoIncrement` ([K429](k429-livestore-rebase-shifts-autoincrement.md)), a unique index ([K440](k440-livestore-unique-swap-diverges.md)) or a trigger ([K442](k442-livestore-triggers-leave-stale-results.md)). If two offline devices inserted one key, the second shut down at every sync and never pushed again.

## Which schemas are inexact
A script ran 1,000 random events on each of 106 table definitions in LiveStore's SQLite 3.50.4, inverted half of them and compared the rows.

| Definition | Wrong rollbacks |
|---|---|
| `REAL` primary key, 6 variants | 14 to 61 |
| Primary key without affinity (`ANY`, no type, `BLOB` without `STRICT`), 10 variants | 5 to 24 |
| Primary key with `COLLATE NOCASE`; binary key on such a column | 10; 31 |
| Nullable primary key | 227 |
| Cascading foreign key | 9 |
| Generated columns, `WITHOUT ROWID`, foreign keys without an action, any other key or column type, unique indexes with K440's fix | 0 |

The first list of refusals lacked `REAL` keys. Seed 2 of `convergence.test.ts` found them. `UNIQUE` constraints had no wrong rollback in the script, but are refused because K440's fix cannot drop them. A deferred foreign key is refused because its check depends on where the leader ends a transaction. That removed the comparison of violations for marked events.

Rebuilding at each rebase would accept every schema, but takes time in proportion to the log.

## Rebuilding once
The provider used to infer an unfinished rebuild from missing changesets, which missed a kill in the `post` hook. It now flags a state after the last hook and the check, and rebuilds any other that LiveStore has not just built. That covers each state of earlier releases. It replays without changesets or spans: an opening with the rebuild took 1.0 s for 5,000 events and 6.6 s for 50,000, and 0.3 s without it (one run each).

No step of a leader's start waits for the provider, so an asynchronous hook makes it discard the state and fail that opening. Wrapping the queue of the boot status would avoid that, but is one more patch.

## A pending event that fails

| Option | Result |
|---|---|
| Every device skips each failing event | Devices of 0.3.0 and LiveStore's own rebuild would stop at it. |
| Make it client-only | The head can then move back, and the leader rejects the numbers up to its earlier head for ever (by reading). |
| Catch the failure in LiveStore's `materializeEvent` | That leaks an attached SQLite session for each failure (by reading), and a session's rebase has no such hook. |
| Try it first in a savepoint, and push it as `lineal/failed/TYPE` | Chosen. Every release skips an unknown type, and the server keeps the args. |

Each rebase tries the event again, so its type depends only on the log before it. A restored copy of the device then decides the same. If it does not, as with another version of the app, the log's copy wins and the local one becomes client-only. A session needs the trial too, for commits that its leader has not stored yet.

An unknown type fails `store.events()`, so the provider filters that stream. This is the only new replacement of a LiveStore method, and those of `SqliteDb.session` are gone. Devices of 0.3.0 need a `filter`.

A pending event without a nonce gets one from its number, which each copy of the log derives alike ([K329](k329-livestore-restored-device-repeats-event.md)).

## Cost
The source grew from 3,520 to 4,007 lines. A rebase runs each pending materializer twice in the leader, and three times in a session. One remote event under 1,000 pending ones took 1.78, 1.80 and 2.01 s before, and 1.89, 2.24 and 2.47 s after, alternately on three busy cores.

`convergence.test.ts` passed 30 seeds (`LINEAL_SEED_COUNT=30`). After each of 14 kills at steps of 70 ms, 8 of them during an opening that rebuilds 5,000 events, the next opening had 5,000 rows.
