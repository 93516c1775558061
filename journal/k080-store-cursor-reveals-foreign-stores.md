# K80: list cursors named the stores outside the token's prefix

Status: fixed

**Found** by an independent tester of readers and tokens. The cursors of each endpoint named 200 of 200 foreign stores.

**Cause.** Leaders listed without the prefix, and their last ID went into the cursor. The position in the changes was also a counter of all requests on the leader.

**Fix.** Leaders seek to the prefix, stop after it, and filter changes by it. The serving node replaces any ID outside the prefix, from an old cursor or a peer of 0.2.0, by one that follows from the prefix alone. Positions in the changes follow the clock instead of a counter. The design is in [K88](k088-store-list-cursor-too-long.md).

**Test.** `TestStoreCursorIsShortAndNamesNoForeignStore`, which failed before the fix.

**Rerun.** The script held with and without its control: 0 of 200.

**Cost.** A prefix that no store ID can have, such as one with a control character, is now refused. A cursor still shows which partitions share a leader.
