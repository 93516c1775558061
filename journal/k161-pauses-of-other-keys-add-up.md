# K161: the pauses after slow turns on different keys added up

Status: fixed

**Found** by an independent tester of the queue's fixes; no release had it. After 25 s with turns of 0.7 s on 24 keys, a slow HTTP writer got no turn on the idle store in 30 s.

**Cause.** The fix of [K106](k106-slow-turn-holder-blocks-store.md) started a pause at the end of the latest running one, whatever its keys. With concurrent turns, that end moved faster than the time. By reading, a stall of the leader also counted as a part of the turn, and so three times more as a pause.

**Fix.** A pause follows only those that cover its turn, and ends with its holder's own. The keys alone would not do, because a delayed whole-store event makes a pause cover them all. A turn counts only up to its deadline.

**Tests.** `TestPausesOfConcurrentTurnsDoNotAddUp` and `TestStallOfTheLeaderDoesNotLengthenAPause` failed before the fix.

**Rerun.** The script held, with and without its control. So did those of K106 (20% of the time) and K23 (28%).

**Cost.** None measured.
