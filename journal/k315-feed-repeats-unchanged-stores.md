# K315: the change feed repeats partitions once 131,072 stores have changed

Status: open

A developer reproduced it on one node. A reader that kept up got 149,226 entries for 140,000 stores with one event each.

## Cause
A node's change logs keep each store until the term ends. At `maxChangedStoreCount` stores, `recordChange` discards the whole log of the partition that gets another, and its readers list it again. By reading, no change is lost, but a listing restarts at each discard. Three nodes that share 200,000 stores stay below the limit.

## Not tried
Remove only the node's oldest change, and advance its log's `startID` to that change's ID. Only readers behind it would list again.

## Test
[`repro/serving/feed-repeats-unchanged-stores`](../repro/serving/feed-repeats-unchanged-stores/README.md) is expected to fail.
