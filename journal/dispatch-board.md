# The dispatch board

**Two devices on one page.** Tabs that share a database are one device, so two tabs would not show a conflict. The page opens two stores with different database names. Two iframes were not needed.

**Notices.** A receipt is lost in a reload, and a stream reports a drop only if its consumer saw the event as pending. `onOutcome` covers every commit but runs only in the owning tab, so the board passes its notices through `localStorage`.

**Undo.** Checking only the inverse event's precondition would offer Undo on both claims after claim, release, claim. Each job keeps a stack of its events instead, and a compensating event names the top. The stack first held only IDs, so Undo needed the timeline's row and vanished with it after 50 events. A longer timeline would only have moved that limit.

**Notices on a long board.** A notice above the jobs would shift the buttons under the user's finger. Notices stick to the bottom of the screen instead.

**Reloading offline.** The service worker asks the network first and waits 2 s. Cache first would start faster, but every run of the demo names a new store in `config.json`.

**Installing for the demo.** `npm ci` was still building `better-sqlite3` after two minutes on a busy machine, and that build needs a C++ compiler and Python. The demo installs two workspaces without install scripts, in 21 s on the same machine.

**Ctrl-C.** The first script sent SIGTERM to `lineal dev` on exit. After Ctrl-C that was its second signal, so it ended at once, and `make` returned while all three nodes were still running. The script now repeats SIGINT, which a background job ignores while it has no handler.

**A gap in the SDK.** A commit was durable at once, but the view that it was made on only after 200 ms to 1 s. Going offline, committing and reloading within that time restored an older view, with no server to repair it. A test reopened such a store at `seq` 0 instead of 3. The SDK now starts the scheduled checkpoint when the connection ends. A checkpoint with every commit would also cover a reload while the connection still looks live; it was not tried, because it adds view writes to each commit on a busy store.

The Go SDK had the same gap, with the same result in a test that copies the open database, and has the same fix.
