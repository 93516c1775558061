# K98: a piped import with a repeated ID omitted valid lines and named no line

Status: fixed

Found by an independent tester of the command line. 500 valid lines and one repetition left the store empty.

## Cause
Only a regular file is checked for repeated IDs, and the leader refuses the whole block that has one.

## Fix
The importer bisects a refused request until one event remains, and the command maps its `seq` to the line. That also covers an ID that the store already has.

A set of the IDs in the command was rejected: a pipe may have hundreds of millions of lines, and the set would not know the store's IDs.

## Test
At 0ceb210, `TestImportFromAPipeStopsAtARepeatedID` in `cmd/lineal` failed. The tester's script now holds, with and without its trigger.

## Cost
The command keeps the line numbers and compressed blocks of the unconfirmed events. A refusal takes a few dozen more requests.
