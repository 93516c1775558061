# K559: `export -o` deletes lines that were appended to a finished export

Status: fixed

**Found** by an independent tester of operations. The repeated command exited with 0, and the user's line was gone. Script: `operations/export-deletes-appended-lines`.

**Cause.** The checkpoint did not say that the export had ended, so any excess counted as the remains of a crash.

**Fix.** An export that ends without a failed write marks its checkpoint as closed, and a longer file is then refused. The next run removes the mark before it writes. A checkpoint of an earlier release gets the mark with its next run.

**Test.** `TestExportFileRefusesForeignFiles`. Two tests of crashes had used `Close` for the crash, and now leave an open checkpoint.
