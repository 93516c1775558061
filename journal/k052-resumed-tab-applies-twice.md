# K52: after a full quota, a resumed tab applied its commits twice

Status: fixed

**Found** by an independent tester of the SDKs. A tab with 5 commits was suspended while another uploaded them at a full quota and was reloaded. The resumed tab's view counted 10 events, and 5 stayed pending.

**Cause.** At a full quota the owner deletes pending rows ahead of the checkpoint that has their `resolvedKey`. After a reload, its checkpoints passed those events with the old key. The resumed tab still had them in memory, and resolved only those up to that key.

**Fix.** Each read of the view log also reads the first key of the pending log. A commit before that key has left the storage, and so has an outcome, whatever the checkpoint says. Its receipt gets the relayed outcome ([K57](k057-tab-receipts-lose-outcomes.md)). If that names a `seq` beyond the stored cursor, the commit stays pending until the view has it.

**Test.** "applies its commits once after a full quota has deleted them" in `tab-faults.test.ts`. Its first version passed without the fix: the uploader had closed, so the resumed tab became the owner and resolved its commits itself. With the uploader open, the old code counted 5 events instead of 3.

**Rerun.** The script held with and without its control: 5 events, none pending, 5 outcomes.

**Cost.** One more request in each read of the view log.
