# K656: concurrent deletions in one partition could wait for ever

Status: fixed

**Found** while rerunning the control of [K600](k600-refused-deletion-takes-effect.md) on a busy machine. In 3 of 3 runs, a `delete-store` had not ended when the script's time was up, although the bucket had returned. Runs with less load held.

**Cause**, by reading and by the test. Since bcf36358, the uploader kept only the result of its latest requested upload. Two deletions that poll in turn each replaced the other's result before it was read. Their requests counted as progress, so no timeout ended them, and the stores refused pushes meanwhile.

**Fix.** It keeps each store's result for at least a minute.

**Cost.** None.

**Test.** `TestChecksOfSeveralStoresDoNotStarveEachOther`
