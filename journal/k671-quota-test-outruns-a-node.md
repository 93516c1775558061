# K671: a test of quotas expects every node to know of a full prefix at once

Status: fixed

**Found** by a run of the test suite with random delays of up to 150 ms in syncs and in a leader's reads. `TestQuotasRefuseEveryWayToWriteUntilTheyAreRaised` saw an import succeed.

**Cause.** The test waited until one leader refused pushes, and then expected another partition's leader to refuse an import, right after a node's restart. Each node learns of a full prefix from the controller, within the 3 s that the manual allows.

**Fix.** The test waits for the import's refusal, as it does for the pushes'. Every attempt uses the same partition: an independent tester showed that my first version passed once any one leader refused.

**Test.** The test itself.
