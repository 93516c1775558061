# K372: a resumed tab keeps a replaced client ID, and commits an event twice

Status: open

**Found** by an independent tester of the clients, by reading, and then in 3 of 3 runs in Chromium. Release 0.2.0 has it too.

**Symptom.** A tab replaced the random client ID while a former owner was suspended. That tab later became the owner again. It pushed an event that the log already had under the new ID. The node refused every commit of the other tab with `invalid_request`.

**Cause.** `adoptIdentity` permits the replacement if the ownership lock is free. A suspended tab whose lock was stolen neither holds it nor waits for it. When that tab resumes, it reads the new identity row, but uses only `isAbandoned`. So it connects with the random ID, and takes the events of the new ID for another client's.

**Fix.** None was attempted.

**Test.** [`repro/sdk/resumed-tab-keeps-replaced-client-id`](../repro/sdk/resumed-tab-keeps-replaced-client-id/README.md).
