# K246: the merge skipped the new stores after an unreadable head

Status: fixed

**Found** by a tester of the fix of [K215](k215-loss-ignores-damaged-replica.md). 3,000 stores with ascending IDs were created while one node was down. One disk was wiped, and the third node had one flipped bit among its store heads. `accept-data-loss` lost all 3,000 stores, in 2 of 2 runs.

**Cause.** After an unreadable head, the listing of the donor continued only at an ID that the lagging source knew.

**Fix.** After damage, the donor's stores are also listed backward from the last one.

**Test.** `TestMergeTakesEachEventFromAReplicaThatCanReadIt` fails without the fix. The script then lost 236 of those stores, whose heads were unreadable. The second fix of K215 keeps them.

**Cost.** One more listing, only after an unreadable head.
