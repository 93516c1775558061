# K340: a LiveStore tab that shuts down soon after it became the leader stalls the others

Status: fixed

Found by the author of [K323](k323-livestore-reopen-hangs-in-firefox.md)'s fix. Three Chromium tabs with `guardAdapter` have opened a store. The first calls `shutdownPromise`, and the second does so 450 to 1,050 ms later. The third then commits a note.

In 4 of 71 rounds the note was still pending after 12 s. The delay was 803 to 974 ms in all four. Three of them ran without K323's fix, and two with equal `syncPayload`s. All 60 rounds with delays up to 450 ms held.

Under a load with such shutdowns, all three tabs stalled in 1 of 5 runs, and their shutdowns rejected with `commits may be lost`.

## Cause
LiveStore's shared worker installs a leader when that leader answers `InitialMessage`. `UpdateMessagePort` closes only an installed leader, not one that is still starting. A message trace of one failed round shows this order:

1. The third tab sends `UpdateMessagePort`, which finds no leader to close.
2. The second leader answers `InitialMessage` while it closes, and is installed. The third tab's `PullStream` goes to it.
3. The third leader is installed over it, without closing its scope. That pull never ends, so the tab gets no further update.

The tab sends its first push after `CHANNEL_TIMEOUT_MS` (10 s). The note reaches the log, but the tab gets no confirmation.

A patched shared worker in which only the latest update installs its leader stalled in 0 of 85 rounds, against 8 of 20.

## Fix
Each leader's port goes through its tab, as it already did for [K308](k308-livestore-tab-with-another-token.md). Once the tab releases the leader's lock, it drops the messages of a leader that has not answered `InitialMessage` yet. The shared worker therefore never installs that one.

## Test
"a leader whose start ends after its shutdown does not stall the next one's tab" in `sdk/livestore/test/tabs.test.ts` forces the order above, and fails without the fix. `repro/sdk/livestore-second-leader-shutdown`, which commit a7de52e has, failed in 3 of 10 rounds before the fix and in 0 of 5 after it.

## Cost
Snapshots and updates are copied once more. While the main thread of the leader's tab is blocked, the other tabs get no updates. Their commits are still stored.
