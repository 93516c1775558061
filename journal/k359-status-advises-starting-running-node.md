# K359: the status advises starting a node that runs

Status: fixed

**Found** by a tester of the fix of [K346](k346-repair-creates-second-cluster.md). In that stop, `lineal status` named the loss, but also said "Start those nodes" of the running node in repair (O13), in 2 of 2 runs.

**Cause.** An empty disk waits for its peers to confirm it, which a node in repair never does. `listProblems` (`internal/server/node/overview.go`) took every awaited node for a stopped one.

**Fix.** The advice names only nodes that do not answer. If all answer, the status says that they have not confirmed the disk.

**Test.** `TestProblemsAdviseStartingOnlySilentNodes`. The steps of K346 gave the new text on real processes.

**Cost.** None.
