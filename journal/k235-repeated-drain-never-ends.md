# K235: repeated requests kept `admin drain` waiting for an empty node

Status: fixed

**Found** by an independent tester of the fix of [K200](k200-abandoned-admin-request-executes.md), which caused it. No release has it. A program repeated `POST nodes/5/drain` once or twice a second. `admin drain 5` of the empty node took 14 s in one run, and had not returned after 20 s in two. Before that fix, it took 0.1 s.

**Cause.** A drain ends once every leader has reported with a map that includes it ([K134](k134-drain-returns-early.md)). The controller took the node's version for the start of the drain, and each repetition now raised that.

**Fix.** The controller remembers the version since which a node has had its state. A new controller starts from the node's version, which is never earlier.

**Test.** `TestRepeatedDrainKeepsANodeDrained` in `placement` failed without the fix.

**Rerun.** The command took 0.1 s at both rates. A second tester drained and removed the controller, with 32 partitions, beside three such requests a second: 8 s in 2 of 2 runs.

**Cost.** None.
