# K469: a removed replica kept its leader, and was deleted 40 s late

Status: fixed

**Found** by `lineal-harness simulate --seed 124499`, the only failure among the first 34,000 seeds from 100000. A move was cancelled while its new replica was still catching up. That replica learned of its removal from a probe reply, and kept its data because the node's map still assigned it. It then stayed `catching_up` for 30 s after the map had changed. No data or answer was affected.

**Cause.** Such a replica relies on its probes to learn when it may be deleted, and only a replica without a leader probes. `markObsolete` started a new comparison, which forgets the leader, except for a lost replica that had not caught up. That exception was meant for one that is comparing already. A follower trusts a silent leader on a live node for 41 s.

**Fix.** The exception applies only during a comparison.

**Test.** `TestLostReplicaThatLearnsOfItsRemovalComparesAgain` fails without the fix. The seed passes.
