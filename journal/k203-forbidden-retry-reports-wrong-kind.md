# K203: the retry of a dropped event with a forbidden type reported the wrong kind

Status: fixed

An independent tester of the fixes found it under load. The fix of [K136](k136-refusal-through-old-gateway.md) caused it, and no release had it. Copies of a storage synced with a random rebase function, and with a token that forbade one type. For 85 of 8,424 events, in both SDKs, one copy reported `dropped` and another `refused`. With all types permitted, none of 9,282 differed.

**Cause.** A gateway replaces a forbidden event with a tombstone, which had no `is_failure`. The leader took that for a tombstone through a gateway of 0.2.0, and omitted the stored kind from `Dropped`. The device then reported the kind of its own last tombstone, which had not been committed.

**Fix.** The gateway sets the flag.

**Test.** `TestRefusalHasTheFailureFlag` in `internal/protocol/wire` failed without the fix. In two more runs of the load, none of 19,440 events differed.

**Cost.** Two bytes for each refusal.
