# Ending an event that nobody knows

**Problem.** A stream's cursor names the pending events that it has shown. If the device had no record of one, the stream guessed or waited. After 4,096 drops it inferred `dropped` from a later drop with the same ID prefix, also for a refusal. After a restore of the device's file, an event that was never pushed stayed in the cursor, and the device asked the server about it every minute for ever (K253).

| Option | Result |
|---|---|
| Report `dropped` | False if the overwritten file was an offline copy, which still pushes the event. |
| Write a tombstone | It would destroy that copy's commit. |
| Keep the kind of every drop | Unbounded. |
| **Ask the server once, and end the event with its answer or with `unknown`** | Chosen. |

The inference and the extra drop that was kept for each prefix are deleted. A failed request is repeated after a minute.

`unknown` is final, so a tab must not send it for a commit that another tab has stored and it has yet to read. A read whose cursor names an event that the tab does not have therefore reads the storage first.

**Cost.** The end of an event before the last 4,096 drops now needs a connection. Consumers have one more kind of message.

**Tests.** `client/stream_drops_test.go` and `sdk/client/test/stream-drops.test.ts`.
