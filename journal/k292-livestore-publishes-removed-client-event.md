# K292: a LiveStore client-only event of a removed type blocks pushes, and is then published

Status: fixed

Found by an independent tester of the clients. An app commits a client-only event. Its next version, or an earlier one after a rollback, lacks that type, opens the same storage and commits a note. Another writer pushes 10 s later. The control keeps the type.

The log stays empty until the other writer's push, and then has `remote, private draft, note`, in 2 of 2 runs and with 0.2.0. The control held in 2 of 2.

## Cause
LiveStore 0.4.0 decides by the schema whether a pending event is client-only, and pushes one of an unknown type. That event has the global number of its parent, so `encodePush` rejects every batch as `invalid`. A rebase then gives it a global number of its own.

By reading, the same follows if a newer tab commits a new client-only type while the leader runs the older version.

## Fix
The provider treats every event with a client number above 0 as client-only: in a push, in the comparison with a page ([K290](k290-livestore-equal-commit-is-lost.md)) and in a rebase. An event that 0.2.0 has already renumbered cannot be recognized.

## Test
"a client-only event of a removed type stays local" in `sdk/livestore/test/store.test.ts`.
