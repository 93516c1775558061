# K129: the change feed ended on a deposed leader's heads, and showed a deleted store as live

Status: fixed

**Found** by an independent tester who checked a record of requests, after a paused leader had resumed.

**Cause.** A page took the answers of both leaders, and the cursor could keep the new one's position, so nothing corrected the old heads.

**Fix, tests and cost.** Those of [K89](k089-store-list-repeats-stores.md): one answer for each partition, and a listing only in a term that a majority confirms.

**Rerun.** The script held with and without its control, for 8 rounds.
