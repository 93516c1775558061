# K607: recovered events return in another order, so an older write can win

Status: open

**Found** by an audit of the documented limits. It has two parts, of which one is fixed.

## Fixed: an event was passed although it applied

A device has lost two edits of a job, and the job's creation returns from another device during its upload. The first edit is unresolved by then, and the second is still unsent. The retry appended the first to the pending list, and could wait 100 ms while the second was pushed. The first edit then won, also against new commits.

**Fix.** In both SDKs, an event that applies again goes before the later unsent events. While events are unresolved, no event of a lost history is pushed until they have been retried at the current position.

**Cost.** While an event is unresolved, the upload sends at most one window for each retry, and those are at least 100 ms apart. The interval now grows with the unresolved and the moved events instead of all recovered ones, which would have been 6 s for each window of 50,000 events. In Go, 50,000 events of 200 bytes returned in 4.6, 4.6 and 4.8 s with one unresolved event, and in 2.7, 2.6 and 2.6 s with none (alternating runs on three cores of a busy machine). Many unresolved events made that far slower, until the fix of [K657](k657-unresolved-events-delay-commits.md).

**Test.** `spec/scenarios/recovery_order.txt`, for both SDKs. Without the fix, Go pushed a.3, a.4 and then a.1. The differential test found that Go's local view had relied on consecutive positions in the pending list.

## Open: a later event was pushed while the earlier one did not apply

**No fix keeps the other promises.** Let a device have lost A and then B, where A needs another device's event D and B needs nothing. In one run D never returns, and in another it returns at time T. Until T the device sees the same in both. In the first it must push B at some time, because an unresolved event delays nothing. For a later T, B is in the log before D. A then either follows B, or stays out although it applies. Between devices there is no common order at all: the first to recover cannot know whether the other ever will.

These options were compared by reading.

| Option | Why it was rejected |
|---|---|
| Keep B unresolved behind an A whose scope overlaps | The default scope is the whole store, so one lost claim, or one event without an effect, would withhold all later acknowledged events. That is [K30](recovery-in-place.md) again. |
| Keep A unresolved if it writes a key that B wrote | It withholds every event that updates a counter or a list, where both orders are right. Only the app can tell those from an overwrite, and its rebase function already can: a drop leaves A unresolved. |
| Push B again after A | B would take effect twice. |

B can also pass A if it is replayed on a rebase queue that has D, or if a later event's outcome waits for its report when A returns.

**Test.** `TestKnownBugUnresolvedEventDoesNotFollowALaterOne`, an expected failure.
