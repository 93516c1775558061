# K106: one slow HTTP writer held a store all the time

Status: fixed

**Found** by an independent tester of overload. Beside a writer that took 3 s for each turn, a device made 11 commits in 30 s instead of 2,097.

**Cause.** Only an expired turn had a penalty, and that belonged to a client ID ([K23](k023-unused-turns-block-writers.md)).

**Fix.** A slow or unused turn that has delayed somebody is followed by [pauses](../docs/contention.md#slow-turns): for its holder, and for all clients that the store cannot tell from it. One client, and all new IDs together, get a quarter of the time. All known slow clients together get 44%.

**Failed attempt.** The first version had one pause of three durations for every client that was not known to be fast. Five writers on a delayed node then shared a quarter of the time, and a new writer on a healthy node waited behind all of them.

**Tests.** `TestSlowTurnsKeepToTheirShareOfTheTime` has slow, absent and ID-changing holders against devices, plain pushes and fast turns, and failed before the fix. `TestSlowTurnsThatDelayNobodyHaveNoPause` and `TestNewWriterPassesSlowOnes` guard against needless pauses.

**Rerun.** The script held, with and without its control. The slow writer held the store for 20% of the time. On a loaded machine, the device made 1,089 commits, and 999 in the control.

**Cost.** Slow HTTP and LiveStore writers commit less often on a store that faster writers use too: one waits three times its turn, and several wait 2.25 times as long as before. Beyond 25 s, the fix of [K22](k022-http-writers-on-a-delayed-node.md) raises their common share to three quarters. Turns are no longer strictly in order of arrival there.

**Order of arrival.** An independent tester measured it with HTTP writers on real processes. It held among equally fast writers, among equally slow ones, with repeated requests, and for one slow writer among 20. With five turns of 0.1 s and five of 0.6 s, 36 of 345 requests were passed, although no writer held a quarter of the time. Now a known slow client that uses its turn within 1 s and delays only turns causes only its own pause, and none of 170 was passed. `TestNearAndDistantWritersKeepTheOrderOfArrival` failed before that. Writers with longer turns are still passed. The pauses also [added up](k161-pauses-of-other-keys-add-up.md).
