# K375: with a slow reducer, tabs livelock in a catch-up

Status: fixed

**Found** by an independent tester of the clients, by reading, and then in Chromium. Release 0.2.0 has it too.

**Symptom.** One tab synced 8,000 events in 16 s with a reducer of 2 ms. Three tabs stored nothing in 4 of 4 runs, and two tabs in 2 of 3. Either number of tabs was still at seq 0 after 200 s.

**Cause.** The owner reduces a block, here 4,300 events, in one task, and answers no ping meanwhile. After 4 to 6 s another tab takes over. The former owner's checkpoint is then refused, so it discards its work. Its successor starts with the same block, and loses the ownership in the same way. The timeout never grows.

**Fix.** Between calls of `reduce`, `rebase` and `onOutcome`, the owner sends a heartbeat if it has sent no state for 1 s. Browsers deliver it during the task. That also covers rebuilds and replays, and tabs of 0.2.0 understand the message.

**Test.** "an owner keeps the ownership while it reduces one block for 8 s" in `tab-faults.test.ts` failed without the fix. The script (`repro/sdk/slow-reducer-livelocks-tabs` in commit 6cc68d7) and its control hold.

**Cost.** With IndexedDB, one clock read for each call. The owner's page is still blocked for the whole block, and a single call that blocks it for over 3 s can still cost the ownership ([K394](k394-slow-callback-livelocks-tabs.md)).
