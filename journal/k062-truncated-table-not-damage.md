# K62: a table file that was truncated under a running node failed reads indefinitely, and nothing reported it

Status: fixed

**Found by** an independent tester of serving, who truncated an open table file.

**Cause.** Such a read ends with `io.EOF`, which did not count as damage.

**Fix.** A short read of a table or blob file is damage, and names the file. The node is then rebuilt as for any damaged file. The error does not wrap `io.EOF`, which the sender of a snapshot takes for the end of its chunks.

**Test.** `TestTableThatIsTruncatedWhileOpenIsDamage` fails without the fix. The original script holds, with and without its control.

**Cost.** None.
