# K292: a LiveStore client-only event of a removed type blocks pushes, and is then published

Status: open

Found by an independent tester of the clients. An app commits a client-only event. Its next version, or an earlier one after a rollback, lacks that type, opens the same storage and commits a note. Another writer pushes 10 s later. The control keeps the type.

The log stays empty until the other writer's push, and then has `remote, private draft, note`, in 2 of 2 runs and with 0.2.0. The control held in 2 of 2.

## Cause
LiveStore 0.4.0 decides by the schema whether a pending event is client-only, and pushes one of an unknown type. That event has the global number of its parent, so `encodePush` rejects every batch as `invalid`. A rebase then gives it a global number of its own.

By reading, the same follows if a newer tab commits a new client-only type while the leader runs the older version.

## Test
[`livestore-publishes-removed-client-event`](../repro/sdk/livestore-publishes-removed-client-event/README.md) is expected to fail.
