# K4: at a full quota, a former owner tab was not fenced

Status: fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** A checkpoint fails once a later term is stored, and a successor at a full quota cannot store its term. It must still run, because only an owner can upload the events that fill the quota.

**Fix.** Before each checkpoint, the owner asks the browser who holds the Web Lock, which needs no space. It repeats a query that took over 2 s, because the tab may have been suspended meanwhile.

The query and the transaction are not atomic. The earlier defence covers a stop between them: when the successor's term fits, it checks the view log, and reloads if that has changed.

**Test.** "a tab takes over without space for its term, and the former owner stores no checkpoint" in `indexeddb.test.ts`. It used to require only that the checkpoint did no harm. The stricter version failed before the fix in Chromium, Firefox and WebKit.

**Cost.** One `navigator.locks.query()` for each checkpoint.
