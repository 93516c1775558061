# K97: `push` and `import` replaced an unpaired surrogate in UTF-16 input

Status: fixed

Found by an independent tester of the command line. The log had U+FFFD in place of the code unit D83D, and the command exited 0.

## Cause
The decoder of `golang.org/x/text` substitutes invalid input and has no strict mode.

## Fix
`textfile.NewDecoder` checks the code units before that decoder, and names the line. Secret and PEM files use it too. Refusing U+FFFD in the output was rejected, because valid text may contain it. Escapes such as `\ud83d` in names were already refused.

## Test
At 0ceb210, `TestReadRefusesUnpairedSurrogates` in `internal/protocol/jsonlines` failed. The tester's script now holds, with and without its trigger.

## Cost
One more copy of the input in memory, through a 4 KiB buffer.
