# K26: one slow read stalled a node's Raft writes while a replica was replaced

Status: fixed

**Found by** reading, when [disk reads left the loop](disk-reads.md). A test that blocks a read reproduces it.

**Cause.** Every read of a state machine held one shared lock, so that no installation or removal could delete its keys meanwhile. The log lane took that lock exclusively. It waited for the reads of all groups, and all later reads and applies waited for it.

**Fix.** No disk read holds the lock. A read compares its group's count of replacements before and after, and discards its result, errors included, if that has changed. It is then repeated; only a search for conflicts, which a leader makes, fails as it does when its store is removed. Loading and maintenance rely on the store's removal flag, which is now set before the keys are deleted.

**Failed attempts.** `ReadBlocks` changed its start within the repeated function, and lookups of event IDs failed instead of being repeated. `TestReadsDuringWritesAndMaintenance` showed both.

**Rejected.** A lock for each group would still let a read of the replaced group stall the log lane.

**Test.** `TestReplacementOfAReplicaWaitsForNoRead` installs a snapshot within each disk read of four operations, and checks their results. It fails without the fix. There is no script.

**Cost.** A read takes the shared lock twice, briefly. Its effect on speed was not measured.
