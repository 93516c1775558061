# K94: after a successful rerun, `push` took a new event for a duplicate

Status: fixed

Found by an independent tester of the command line. A push stored line 1 and failed on line 2. The user deleted line 1, corrected line 2 and ran the command again, with success. A later push of an event equal to line 1 exited 0 and stored nothing.

## Cause
The saved IDs that a rerun did not take stayed for 30 days, and any push of an equal event took them.

## Fix
The state file (`internal/protocol/pushstate`, version 2) also records the input's path, a digest of every line, and how many lines were reported.

- A successful push that has more than half of an interrupted one's unfinished lines is its rerun, and deletes its file.
- Any other success marks the file as superseded. It then gives IDs only to a push that has one of its unfinished lines or reads the same path. A success from that path clears the path.
- A push with `--type` never takes the ID of a reported event.

## Rejected
- Deleting all saved IDs on any success: an unrelated push between a kill and its rerun would make the rerun store everything twice.
- Calling the standard input one source: unrelated pushes share it.
- Refusing when in doubt: the later push is the ordinary case, and must work.

One sequence is ambiguous: a pipe fails on its last line, another push succeeds, and the pipe is repeated without that line. It has the same inputs as the bug. It counts as new events, because a repeated event can be seen and a discarded one cannot.

## Test
At 0ceb210, `TestEventsAfterASuccessfulRerunAreNew` in `cmd/lineal` failed. The tester's script now holds, with and without its trigger.

## Cost
One digest for each line with an ID too, and a 25-byte write for each batch. State files of 0.2.0 are still resumed.
