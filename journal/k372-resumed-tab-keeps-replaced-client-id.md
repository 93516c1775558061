# K372: a resumed tab keeps a replaced client ID, and commits an event twice

Status: fixed

**Found** by an independent tester of the clients, by reading, and then in 3 of 3 runs in Chromium. Release 0.2.0 has it too.

**Symptom.** A tab replaced the random client ID while a former owner was suspended. That tab later became the owner again. It pushed an event that the log already had under the new ID. The node refused every commit of the other tab with `invalid_request`.

**Cause.** `adoptIdentity` permits the replacement if the ownership lock is free. A suspended tab whose lock was stolen neither holds it nor waits for it. When that tab resumes, it reads the new identity row, but uses only `isAbandoned`. So it connects with the random ID, and takes the events of the new ID for another client's.

**Fix.** Every open store holds the shared lock of its reducer version, and the replacement requires that no other does. A tab that opens between that check and the write stops with `invalid` when it reads the new ID, before it can connect. The owner pushes its commits.

The stop alone was the first attempt. By reading, a resumed owner can push before it reads the storage, and the server finds no duplicate for an event of the current open.

**Test.** "a suspended former owner prevents a new client ID …" in `tab-faults.test.ts` fails without the fix. The script (`repro/sdk/resumed-tab-keeps-replaced-client-id` in commit ed62663) and its control hold.

**Cost.** A suspended or stopped tab prevents the replacement until it closes.

**What remains.** A suspended former owner that still runs 0.2.0 holds no such lock, so it keeps the bug: the script showed it in 2 of 2 runs. By reading, only a higher `reducerVersion` or a new version of the database stops such a tab. The latter was not tried, because a suspended tab would block the upgrade.

**Fix in 0.4.0.** A stored client ID [never changes](fixed-client-id.md).
IndexedDB version 4 [keeps the tabs of earlier releases out](full-device-storage.md#old-tabs).
