# K387: the error of a full disk names a damaged copy that does not exist

Status: fixed

**Found** by an independent tester of the fix of [K349](k349-second-repair-deletes-damaged-copy.md), by reading. With only `db.damaged.1` left, a node that exited on a full disk advised deleting `db.damaged`.

**Cause.** `explainFullDisk` looked for any copy, but printed a fixed name.

**Fix.** It prints the path that it found.

**Test.** `TestFullDiskErrorNamesTheDamagedCopy` fails without the fix.

**Cost.** None.
