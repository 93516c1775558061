# K340: a LiveStore tab that shuts down soon after it became the leader stalls the others

Status: open

Found by the author of [K323](k323-livestore-reopen-hangs-in-firefox.md)'s fix. Three Chromium tabs with `guardAdapter` have opened a store. The first calls `shutdownPromise`, and the second does so 450 to 1,050 ms later. The third then commits a note.

In 4 of 71 rounds the note was still pending after 12 s. The delay was 803 to 974 ms in all four. Three of them ran without K323's fix, and two with equal `syncPayload`s. All 60 rounds with delays up to 450 ms held.

Under a load with such shutdowns, all three tabs stalled in 1 of 5 runs, and their shutdowns rejected with `commits may be lost`.

## Cause
Unknown. A guess is that the second leader closes at the end of its start, and the shared worker then keeps its port or waits for it.

## Test
None yet. The steps fail too rarely for an expected-failure script.
