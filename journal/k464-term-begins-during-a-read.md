# K464: a resumed owner applied the log to its successor's view

Status: fixed

**Found** by the simulation of tabs, in 1 of about 4,100 new seeds. A tab was suspended between the read that follows its takeover and the start of its term. On resuming, it began the term and another read at once. That read returned a successor's checkpoints, which changed the view in place. The term's machine, still at the old cursor, then applied the same events again. The tab showed a wrong confirmed view. The fence would have refused its checkpoint.

**Fix.** An owner that reads rows of the view has a successor. It ends its term and reloads before it applies them.

**Test.** `saver.test.ts` fails without the fix. The seed passes.

**Cost.** None.
