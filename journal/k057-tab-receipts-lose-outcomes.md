# K57: a suspended tab's receipts lost their outcomes

Status: fixed

**Found** by an independent tester of the SDKs. Of 25,000 receipts of a suspended tab, 10,240 threw `storage`.

**Cause.** The storage keeps the last 1 MiB of outcomes, and none at a full quota. It was a tab's only source.

**Fix.** The owner also broadcasts outcomes, and the browser queues the messages for a suspended tab. A stored outcome takes precedence. A resumed tab may read the storage before its messages, so a receipt without a stored outcome waits 10 s for the relayed one. It still throws `storage` if none arrives, as under an owner of release 0.2.0, which relays nothing.

Keeping more outcomes in the storage would not work at a full quota, and a closed tab would have to release them.

**Test.** "a suspended tab gets more outcomes than the storage keeps" in `tab-faults.test.ts`. It failed before the fix in Chromium and Firefox.

**Rerun.** The script held with and without its control: 25,000 confirmed receipts.

**Cost.** One message for each batch of outcomes. A suspended tab's queue grows with them.
