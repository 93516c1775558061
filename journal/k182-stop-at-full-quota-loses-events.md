# K182: after a mismatch at a full quota, a store forgot acknowledged events before its recovery snapshot

Status: fixed

**Found** by an independent tester of the SDKs, in Chromium. The view exceeded the quota, three events were acknowledged, and a restore lost them. If the app closed the stopped store or committed before it took the snapshot, they were neither recovered nor counted (C23, C24), in 4 of 4 runs. Release 0.2.0 did the same. With the snapshot first, they were counted.

**Cause.** A stop ends the owner's term. The next transaction discarded the checkpoints that had not fit, and reloaded the older stored state. So any `close` at a full quota also reverted the view.

**Fix.** A store that stops with such checkpoints keeps its state, and reads only new commits. It records the stored cursor, by which the mark of a closed store recognizes its storage.

A reload of the page or another tab's takeover still loses that state; see [K3](k003-full-quota-discards-uncounted-events.md).

**Test.** "after a mismatch at a full quota" in `recovery-tabs.test.ts`, with a close and with a commit. Both failed without the fix in all three browsers.

**Rerun.** Both variants of the script and its control hold.

**Cost.** None: one read of the storage replaces the reload.
