# K72: an independent event waited for a whole-store turn, and got 503 from a healthy node

Status: partly fixed

**Found** by an independent tester of the HTTP interface. A push with `"conflict_keys": []` waited 5 s behind a turn of 8 s, and got 503.

**Cause.** The timeout for reaching a leader also covered the wait in the queue.

**Fix.** Such a push now waits for as long as the leader confirms reads, up to 2 minutes, and gets 200. Without a leader it still gets 503 within 5 s. [K106](k106-slow-turn-holder-blocks-store.md) limits slow turns to a share of the time.

**Why the wait stays.** A whole-store event depends on every earlier event, also on one with an empty scope (G7). If that event committed during the turn, the holder's push would have to be rejected, although a turn promises that nothing conflicting commits (S4). With a steady stream of such events, no whole-store writer would ever commit (G8). The event cannot take a later position at once either, because sequence numbers have no gaps. Ending only the holder's first turn early would pass the script, and then make the stream wait for a second turn as well. So of "at once" and "no writer starves", the second is kept, and the architecture page now names the exception.

An independent tester confirmed this argument. Once a token is out, the event can precede the holder's push, which breaks G7 if that commits and S4 if not, or follow it, and then it has no sequence number until the turn ends. Reserving positions for the holder does not help: an unused turn would leave a gap. The same tester found that the wait still ended after 15 s ([K163](k163-independent-push-starves-behind-backlogs.md)).

**Tests.** `TestIndependentPushOutwaitsALongTurn` failed before the fix. `TestIndependentPushDoesNotOutwaitALostMajority` guards the timeout.

**Rerun.** The script still fails, because it expects 200 within 2 s: the push got 200 after 8.0 s. Its control held.

**Cost.** One read of the head every 1.25 s for each push that waits longer than that.
