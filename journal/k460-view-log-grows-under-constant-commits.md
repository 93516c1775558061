# K460: the view log grew without bound under constant commits

Status: fixed

**Found** by reading the [rolling copy](queries.md), which no release has. A checkpoint that shares its transaction with a commit copies no keys, so a copy among such checkpoints ends only when it is overdue. That was at twice the weight at which it should have ended. A copy that superseded a log of weight W thus left 1.5 W plus the view, and the next began at once. After 3,000 such checkpoints the log had 52 times the size of the view's values. The view stayed correct. The property test missed this, because at least a quarter of its checkpoints have no commit.

**Fix.** A copy is overdue at 1.4 times that weight. It leaves 0.75 W plus the view, which converges. The same run peaks at 9.2 times the values.

**Rejected.** An allowance in proportion to W alone converges too, but is too small after a checkpoint that is much larger than W, such as that of a catch-up.

**Tests.** "the log stays bounded if every checkpoint shares its transaction with a commit" in `view-log.test.ts` fails without the fix. The simulation of tabs never reached a rolling copy, which needs a log of 4 MiB. It now also runs with small limits, and must find a planted copy that omits keys.

**Cost.** A copy that is behind ends at once earlier, and a commit may wait for that.
