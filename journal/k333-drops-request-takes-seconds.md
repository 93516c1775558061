# K333: `POST drops` with many ID prefixes takes seconds of processor time

Status: fixed

**Found** by an independent tester of the fixes for [K253](k253-restored-device-omits-final-message.md) and [K283](k283-one-authors-request-for-each-open.md); no release had it. In a store whose 300 clients had 1,000 prefixes each, a request with 1,024 prefixes took 13 s, and one with 128 took 0.5 s. It has 18 KB and needs only the right to read. Sixteen at once exceeded a timeout of 20 s. Another store still answered in 34 ms.

**Cause.** For each stored key that it visited, `ListAuthors` started a scan and built the keys of all requested prefixes.

**Fix.** It sorts the prefixes and searches them, and a scan passes up to 32 keys before the next one starts. The sixteen requests of the script (`repro/sdk/drops-request-takes-seconds` in commit 8b933f6) then took about 1 s together, on two cores.

**Test.** `TestListAuthorsTakesLinearWorkForManyPrefixes` counted a million allocations without the fix, against its limit of 20,000.

**Cost.** A lookup of one prefix passes up to 64 more keys for each client.
