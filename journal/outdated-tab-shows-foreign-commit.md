# An outdated tab showed a part of another tab's commit

**Found** by the tab fuzzer, in 3 of 9 runs: "the view splits an atomic commit". In the one run with details, the tab had stopped with `newer_version`.

**Cause.** Such a tab adds only its own commits to its view, and took them to be the last rows that it had read. A read that ends in a later transaction than the write, as one of several pages does, can end with the rows of another tab. The view then had those instead of its own commit. Nothing wrong was stored or pushed.

**Fix.** It selects its commits by ID. The next 12 runs of the fuzzer had no violation.

**Test.** "an outdated tab shows its own commit, and no part of one that another tab stores during its read" in `atomic.test.ts` failed without the fix.
