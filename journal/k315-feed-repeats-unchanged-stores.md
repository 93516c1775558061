# K315: the change feed repeats partitions once 131,072 stores have changed

Status: fixed

A developer reproduced it on one node. A reader that kept up got 149,226 entries for 140,000 stores with one event each.

## Cause
A node's change logs kept each store until the term ended. At `maxChangedStoreCount` stores, `recordChange` discarded the whole log of the partition that got another, and its readers listed it again.

## Fix
One list orders the changes of all of a node's logs. At the limit, the node removes only the oldest, and advances that log's `startID` to its ID. `ReadChanges` walks the same list instead of sorting.

## Test
`TestFullChangeLogsKeepTheReadersWithinTheirLimit` failed without the fix. It replaces a script that took 5 CPU-minutes.

## Cost and limits
An entry counts as 160 bytes instead of 128, which is 4 MiB more at the limit. A reader that is over 131,072 changed stores behind on one node still lists again.
