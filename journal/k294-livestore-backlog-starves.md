# K294: a LiveStore leader with a large backlog starves beside another writer

Status: partly fixed

Found by a developer who followed a lead of [K259](k259-livestore-session-starves.md). An app connected with 1,200 pending notes while an HTTP writer appended 10 events/s. After 60 s the log had 300 of them. Without the writer it had all after 2 s.

## Cause
LiveStore rebases all pending events for each page, but pushes only 50. The backlog therefore needed 24 turns, each with a rebase of over 1 s, and a node delays the next turn of a client whose turns are slow.

## Fix
A push that has a turn also carries the stored pending events after LiveStore's batch, if there are at least 100. The pull confirms them. Their limit halves after each such push that fails and doubles after each that commits, so that a slow uplink still finishes within a turn.

The 1,200 notes now took 15, 24 and 46 s on a loaded machine.

## What stays open
A turn lasts at most 8 s. A device whose rebase takes longer misses every turn while another writer is active.

The provider could renumber the events itself and push them before the rebase. That was rejected: it would commit an event whose materializer fails on the new state, which then stops every device instead of one. Trying the pushed events first in a transaction that is rolled back, as for [K310](k310-livestore-ignores-marks.md), might make it safe. That is untried, and still reverts every pending event within the turn.

## Test
"a backlog that needs a turn for every push takes fewer turns than batches" in `sdk/livestore/test/store.test.ts` fails without the fix. `repro/sdk/livestore-leader-backlog-starves` is the expected failure for the open case.

## Cost
A turn of a device with a backlog has a longer upload, and the next writer replays more events.
