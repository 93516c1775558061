# K283: after 100 offline opens, a device sends 100 requests before its first push

Status: fixed

**Found** from a tester's lead about the fix of [K207](k207-imported-copy-applies-twice.md); no release had it. A device with a random client ID committed an event with keys in each of many offline opens. At each connection, Go then sent one request for each open, one after another, and TypeScript sent them all at once. The events waited for the last answer or the end of the catch-up, and a snapshot for the last answer.

**Cause.** Each open has its own prefix of event IDs, and `GET authors` took one prefix.

**Fix.** It takes 128. The node merges them with each client's stored prefixes, so a client with few prefixes costs few reads.

**Tests.** `TestPendingEventsOfManyOpensShareOneAuthorsRequest` and its twin in `identity.test.ts` counted 20 requests for 20 opens without the fix, and 1 with it.

**Cost.** None.
