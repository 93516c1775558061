# K96: `export -o` resumed a file that was changed before its last 4 KiB

Status: fixed

Found by an independent tester of the command line. Three digits of event 101 were changed. The next export exited 0, and the file differed from the log.

## Cause
The checkpoint's checksum covered only the last 4 KiB.

## Fix
The checkpoint also has a running CRC-32 of all bytes, which a resumed export verifies. A checkpoint of 0.2.0 has none, so its file is trusted once.

## Test
At 0ceb210, `TestExportRefusesAnEditAtAnyOffset` in `internal/protocol/jsonlines` failed. The tester's script now holds, with and without its trigger.

## Cost
A resumed export reads the whole file. The checkpoint gains an optional field and keeps version 1.
