# K117: a node that lost Pebble's format marker failed every start, and was not rebuilt

Status: fixed

**Found by** an independent tester who recorded requests under faults.

**Cause.** Without `marker.format-version.*`, Pebble reports that the database "is not pristine", which did not count as damage.

**Fix.** It does, and the error names the file.

**Test.** `TestLossOfAnyFileIsHarmlessOrDamage` removes and empties each file but the write-ahead log's. Without the fix, it fails for this file alone. The original script holds, with and without its control.

**Cost.** None.
