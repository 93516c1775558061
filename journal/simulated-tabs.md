# Simulated tabs

**Problem.** Tabs and device recovery had 60 bugs, each with a browser test that pins one history and takes seconds.

**Design.** esbuild wraps the unchanged SDK in a function whose parameters shadow the globals, so each tab has its own
modules, timers and randomness. One scheduler orders all tasks, and microtasks run natively. A suspension holds a tab's
tasks, and its task sources then resume in a random order, as a browser may.

| Option | Why not |
|---|---|
| `fake-indexeddb` with Vitest's fake timers | By reasoning: one set of globals cannot suspend or kill a single tab. The part of IndexedDB that the SDK uses took 140 lines. |
| A real node | Its timing does not follow the seed. The simulated one has no rebase queue, which the Go simulator covers. |

**Found.** Seed 90: a suspended owner resumed, read the log from its old connection, and then got the result of a read
from before its suspension. It applied that pending event a second time, until it reloaded. Now a pending row whose
event the log has already shown causes the reload. The first fix required the tab to be the owner still, and the same
seed showed the case in which it no longer was. Seeds 1 to 700 then passed.

| Planted bug | First failing seed |
|---|---|
| No fence for a former owner's checkpoint | 54 |
| A former owner keeps its unsaved state | 28 |
| A deferred checkpoint loses its changes of the view | 1 |
| Pending rows are deleted without their checkpoint (K3) | 63 |
| A failed checkpoint advances the keys of the logs | 3 |
| An older tab follows a newer one's view | 3, once a check for it was added; the first checks missed it |
| A recovery forgets the confirmed events | 2 |

**Not simulated:** snapshots, streams, slow callbacks, Firefox's transactions, and Chromium's charge for aborted
transactions, which only [the browser tests](full-device-storage.md#what-failed) showed.

**Cost.** 0.3 to 0.6 s for each seed, on busy cores.
