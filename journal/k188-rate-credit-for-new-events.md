# K188: a WebSocket client could exceed the rates

Status: fixed

**Found** by an independent tester of the queue's fixes. With `--client-event-rate 20`, a custom client committed 48,601 events in 25 s. It ended each push of new events with the same ID. With new IDs only, it committed 601. No release had it.

**Cause.** The fix of [K141](k141-rate-limit-discards-queued-events.md) kept only the last ID of a refused chain, and took every event before that ID as paid.

**Fix.** A connection keeps a seeded hash of the ID and size of each of its last 1,024 events. Only those count as paid.

**Tests.** `TestCreditCoversOnlyTheEventsThatPaidForIt` failed before the fix.

**Rerun.** The script held, with and without its control: 601 events.

**Cost.** About 2 KiB for a connection whose last chain had 1,024 events, outside the memory account.
