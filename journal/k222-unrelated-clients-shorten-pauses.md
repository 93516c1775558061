# K222: clients that a pause did not delay shortened it

Status: fixed

**Found** by an independent tester of the queue's fixes; no release had it. Writers took 0.8 s for each turn on one key, with a new client ID for each event, beside plain pushes. Their share of the time exceeded a quarter (G13). Each cell is two runs of 60 s on real processes.

| Writers | Other clients | Before the fix of K22 | With it | Now |
|---|---|---|---|---|
| 1 | Three unused turns a second, all on other keys | 25% | 79% | 25% |
| 2 | One that takes 9 s, too long for any turn | 17% | 53% | 19% |

Without the other clients, they held 25%.

**Cause.** The fix of [K22](k022-http-writers-on-a-delayed-node.md) shortens pauses for the clients that wait. It counted the missed turns of every key. It also counted a client during its own penalty of up to 32 s.

**Fix.** A missed turn retains its first key, and counts only if the ended turn blocks that. A waiting client does not count if its own pause or penalty outlasts the holder's.

**Test.** Both cases of `TestClientsThatAPauseDoesNotDelayLeaveItUnchanged` failed before the fix.

**Cost.** A client whose missed turn conflicts only through a later key shortens no pause until it pushes again.
