# K88: a node refused the list cursor that it had issued

Status: fixed

**Found** by an independent tester of readers and tokens. With 20,000 IDs of 200 bytes and `limit=20`, the cursor grew to 73,800 bytes and got 431. K80, K83, K87, K89 and K90 are in the same code, and this file has their common design.

**Cause.** Each node shuffled its partitions for each page, so it started new ones instead of finishing the last. The cursor holds a store ID for each partly listed partition.

**Fix.** A page now has up to three steps (`storepoll.go`).

1. The feed reads the changes of the listed partitions. A leader returns the oldest changes of all its partitions, so they all get the same position.
2. The partly listed partitions continue.
3. Further partitions start. A call leaves at most one partly listed, and only as many calls run as keep that number at four.

A cursor thus has one position for each leader and at most four store IDs. If its JSON form exceeds 4 KiB, it is packed as the distinct positions and an index for each partition.

**Rejected.** One position for each node, without the partitions, would be smaller still. But nodes of 0.2.0 would refuse every such cursor during an upgrade, and that ends a snapshot worker. An encrypted cursor would need a key that all nodes share, and would be no smaller.

**Test.** `TestStoreCursorIsShortAndNamesNoForeignStore` failed before the fix. `TestCursorOfALargeClusterFitsARequestLine` has 128 nodes and the longest IDs, and `TestCursorOfReleasedNodeKeepsItsPositionWithoutForeignStores` a cursor in the form of 0.2.0.

**Rerun.** The script held with and without its control: the longest cursor had 1,144 bytes. In a rolling upgrade of three nodes from 0.2.0, lists and feeds were complete at each step, with cursors of either release on nodes of either.

**Cost.** At most four nodes list at a time, and a page can be shorter than before. Cursors of 0.2.0 stay valid. Nodes of 0.2.0 read the plain form, but refuse the packed one, which is version 2 of the cursor.
