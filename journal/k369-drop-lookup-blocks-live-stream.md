# K369: an unanswered `POST drops` blocks a live stream

Status: fixed

**Found** from a tester's lead on the fix of [K253](k253-restored-device-omits-final-message.md); no release had it. A restored device resumed a live stream behind a proxy that discarded that request. In both SDKs, the stream gave no message for 20 s, not even `stale` or the device's own commit.

**Cause.** The stream made the request itself, with all its retries.

**Fix.** The store runs the lookup in the background, and keeps its result for a minute. A live stream continues, and the result wakes it. Its IDs can change at each step, so it starts no lookup beside another. Pages and bounded streams still wait, because they have no later step.

**Test.** `TestLiveStreamContinuesDuringDropLookup`, and "a live stream continues while the request for drops is unanswered" in `stream-drops.test.ts`, failed without the fix. The script (`repro/sdk/slow-drop-lookup-blocks-stream` in commit 0f65a294) now measures under 20 ms, like its control.

**Cost.** In a live stream, such a `dropped` or `refused` can follow `caught_up`.
