# K463: a checkpoint stored a commit both in the view and as pending

Status: fixed

**Found** by the simulation of tabs, in 1 of 2,623 new seeds, and reproduced in three browsers. A former owner resumed, and stored and pushed a commit before it learned of its successor. The successor got the event from the log before it had read the pending row. Every tab then applied the event twice in its local view, until a node reported the duplicate. The log and the confirmed view were right.

**Cause.** The successor [reloads](simulated-tabs.md) when it reads such a row. But it read the row in the transaction of the checkpoint that had the event, so that checkpoint was already stored.

**Fix.** Before a checkpoint with own events that were never pending in its tab, the owner reads the new pending rows. The row precedes the push, so the read finds it. The owner then discards the checkpoint and reloads.

**Rejected.** A read before the checkpoint is taken would have to repeat for as long as such events arrive.

**Test.** "the owner applies a commit once that a former owner has stored and pushed without a message" in `tab-faults.test.ts` fails without the fix in each browser. The seed passes.

**Cost.** One more read for such a checkpoint. Otherwise only a chosen client ID with events from another storage causes one.
