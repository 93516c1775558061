# K241: a LiveStore tab that shuts its store down stops the other tabs

Status: fixed

Found by an independent tester of K205's fix. Three tabs in Chromium used `guardAdapter` and committed, and the second called `shutdownPromise`. In 4 of 4 runs the other two kept accepting commits that no leader stored, without an error. Closing the tab instead held. The provider before K205's fix failed in the same way.

## Cause
The faults are in Effect's worker runner, which LiveStore 0.4.0 uses in its shared worker.

1. Each tab counts its request IDs from 0, but the runner keys requests by ID alone. The tab that shut down cancelled another tab's pull, and its own kept running.
2. By the source, a response for a port that has closed goes to `self.postMessage`, which a shared worker lacks. The exception terminates the worker.

## Fix
It needs `guardAdapter`, which wraps the global `SharedWorker` constructor to reach the port of its store. The port gives each request a unique ID. At a shutdown it cancels its requests, and closes after their last responses.

## Test
"the other tabs' commits are stored after tab … of 3 shuts its store down" in `sdk/livestore/test/tabs.test.ts`. A load in which three tabs commit, with 8 random closes, reloads and shutdowns, stalled in 5 of 7 runs. With this fix and [K242](k242-livestore-starting-tab-blocks-leader.md)'s it held in 7 of 7.

## Cost
The provider depends on the message format of Effect's workers. The app's other shared workers are not affected.
