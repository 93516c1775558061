# K614: writers of other keys wait for a counter after one whole-store event

Status: fixed

**Found** by an independent tester of the changes to devices and the rebase queue.

**Symptom.** One node, round trips of 200 ms. 60 devices start to write a counter, and another commits one whole-store event that each replay replaces. Once that is confirmed, six devices write three other keys. Each of their conflicts waited 13 to 14 s behind the counter's writers, for as long as the counter was contended. 3 of 3 runs of `app-patterns/other-keys-wait-for-counter`.

**Cause.** A cascade collected the scope of each event with three replacements, and dropped its scopes only together, once no chain was in it. One whole-store event thus made it cover every key. The same held for a key whose own counter had become quiet while another stayed contended.

**Fix.** A cascade has keys only. A whole-store event depends on any set of keys, so it still waits in the cascade, but it draws no other key in. Each new detection of the cascade also drops the keys that have had no replacement since the previous one.

**Rejected.** Keeping a scope for as long as a waiting event has it: ordinary writers of that scope wait in the cascade, and would keep it there for ever.

**Rerun.** The script held, with a longest wait of 0.7 s, and 0.8 s in its control. `TestRandomAppsHaveBoundedWaits` passed 300 seeds.

**Cost.** None measured. A key leaves a cascade only at its second detection after the key's last replacement.

**Test.** `TestEndedCascadeDoesNotDelayItsScope` replaces the script. Its two cases waited 3.8 s without the fix, and wait 0.3 and 0.4 s.
