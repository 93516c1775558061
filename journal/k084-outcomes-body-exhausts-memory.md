# K84: malformed `outcomes` requests took nearly twice the memory budget

Status: fixed

**Found** by an independent tester of readers and tokens. 56 requests of 8 MiB took a node to 3.9 GiB.

**Cause.** `readJSON` reserved only the body, and the number of IDs was checked after decoding.

**Fix.** `readJSON` counts the elements first, refuses too many, and reserves the decoded size. That covers snapshot manifests too. The other endpoints and messages were read for the same mistake: the keys of `original_scope` in a WebSocket push or replay are now bounded before decoding, a push reserves memory for many short keys, and a connection no longer keeps the unknown fields of its `Hello`.

**Test.** `TestJSONBodyIsBoundedBeforeItIsDecoded` and `TestOriginalScopeIsBoundedBeforeItIsDecoded`. Both failed before the fix.

**Rerun.** The script held with and without its control: 596 MiB.

**Cost.** These bodies count four times, as a push does.
