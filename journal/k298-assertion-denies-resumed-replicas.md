# K298: `assert-disk-current NODE` prints "0 replicas" after a lost answer

Status: fixed

**Found** by reading, as the mistake of [K254](k254-retry-denies-accepted-loss.md) in another command. A proxy discarded the first answer, and the command printed "0 replicas on node 1 resume", although it had resumed them.

**Cause.** The retry finds no waiting replica.

**Fix.** The command counts the waiting replicas in the status that it reads first. If the answer then has none, it prints that count, and that an earlier request has resumed them unless their peers answered meanwhile.

**Test.** `TestAssertionReportsItsReplicasAfterALostResponse` fails without the fix. There is no script.

**Cost.** None.
