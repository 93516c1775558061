# K232: `export -o --until-seq` succeeded on a file with later events

Status: fixed

It was a suspicion until a test repeated it. On a file that was at seq 10, `--until-seq 5` exited with status 0 and left all ten events. An import of that file would bring back the events that the operator meant to cut off.

## Cause
The end was raised to the start, which is right for an empty range such as `--after-seq 8 --until-seq 5`. After a resume, the start is the checkpoint's position.

## Fix
The command fails, and leaves the file as it is, if the checkpoint is beyond both `--until-seq` and the requested start.

## Test
`TestExportRefusesAFileBeyondUntilSeq` runs the command, and failed without the fix.

## Cost
A filtered export is refused too if the filter has selected none of the later events.
