# K95: `export -o` erased a foreign file beside a checkpoint of size 0

Status: fixed

Found by an independent tester of the command line. After an export without events, the file was replaced. The next export truncated it and exited 0.

## Cause
A checkpoint recognized its file by the bytes that it covered. With none, every file matched.

## Fix
Before the first write, the checkpoint durably records the first 256 bytes. A file beside a checkpoint of size 0 must be empty or start with them. Zeros pass too, since a power loss leaves them.

Refusing every such file was rejected: a kill in the first 100 ms would need `--overwrite`.

## Test
At 0ceb210, `TestEmptyExportRefusesAForeignFile` and `TestExportResumesBeforeItsFirstCheckpoint` in `internal/protocol/jsonlines` failed. The tester's script now holds, with and without its trigger.

## Cost
One more checkpoint for each new file. An export of 0.2.0 that was killed before its first checkpoint needs `--overwrite`.
