# K76: after a recovery, a random client ID cannot be replaced

Status: fixed

An independent tester of recovery found it: the recovered file was `invalid` for the new ID.

**Cause.** A recovery passes the old ID in the options, and every ID in the options was recorded as chosen.

**Fix.** The snapshot names the ID if it is random, and both SDKs then record it as such. It replaces no other storage's ID, and a later snapshot is accepted after the recovered storage has replaced it. A storage that 0.2.0 has recovered keeps its ID; another recovery cannot tell either.

**Test.** `TestRecoveryKeepsARandomClientIDReplaceable` and "a recovery keeps a random client ID replaceable, and no other" failed without the fix. The original script and its control hold.

**Cost.** None.
