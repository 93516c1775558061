# K72: an independent event waited for a whole-store turn, and got 503 from a healthy node

Status: partly fixed

**Found** by an independent tester of the HTTP interface. A push with `"conflict_keys": []` waited 5 s behind a turn of 8 s, and got 503.

**Cause.** The timeout for reaching a leader also covered the wait in the queue.

**Fix.** Such a push now waits for as long as the leader confirms reads, up to 2 minutes, and gets 200. Without a leader it still gets 503 within 5 s. [K106](k106-slow-turn-holder-blocks-store.md) limits slow turns to a share of the time.

**No fix can remove the wait.** G7, G8 and the "one round trip" of G9 contradict each other, with or without turns. Let a sensor push events with `[]` every d, each of which commits within r. Let a whole-store writer need R > d + r from the moment a reply leaves the server until its replayed push arrives. Neither is at fault.

1. During any such R, the sensor creates an event that the reply cannot have contained, and by G9 that event commits before the push arrives.
2. Its sequence number is final (G2), and the log has no gaps (G3). So every position before it is taken, and the writer's event can only follow it.
3. The writer has not replayed on that event, so G7 requires a rejection.
4. This holds for every attempt, and the writer starves, against G8.

For a turn, one event suffices: a whole-store push conflicts with every earlier event, so S4 forbids the very commit that G9 requires.

| Way around | What it breaks |
|---|---|
| The event passes the turn, and the holder is rejected | S4 and G8 |
| The same, but the holder commits | G7 |
| The event passes only a holder's first turn, or turns are shorter | S4; and the event still waits for the turn that commits |
| The event gets a position behind some that are reserved for the holder | G2 and G3: it is acknowledged behind a gap, and an unused turn leaves nothing to fill that |
| The event is acknowledged without a sequence number | G2 |

The first row was built and run on real processes. The script held, with 200 after 3 ms. But beside 100 sensors, a whole-store writer with a replay of 0.8 s had all 24 pushes with its token rejected, and no commit in 25 s. Without the change it had 8 of 8. So G8 is kept, and the architecture page names the exception.

An independent tester confirmed an earlier form of this argument, and found that the wait still ended after 15 s ([K163](k163-independent-push-starves-behind-backlogs.md)).

**Tests.** `TestIndependentPushOutwaitsALongTurn` failed before the fix. `TestIndependentPushDoesNotOutwaitALostMajority` guards the timeout.

**Rerun.** The script still fails, because it expects 200 within 2 s: the push got 200 after 8.0 s. Its control held.

**Cost.** One read of the head every 1.25 s for each push that waits longer than that.
