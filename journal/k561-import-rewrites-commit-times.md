# K561: `import` silently replaces valid commit times

Status: fixed

**Found** by an independent tester who followed the manual. One line with next year's date gave the eight valid lines after it the present time. Script: `adoption/import-rewrites-commit-times`.

**Cause.** A node bounds each time by the previous event's and the present, and the command did not look at the times.

**Fix.** The check of a file refuses a time in the future that precedes valid ones. Other times outside the bounds still follow the documented rule, and the command reports their number and first line. For a pipe it can only report.

**Rejected.** Refusing every unsorted file would end the documented appending of older events to a store.

**Test.** `TestImportNamesTheCommitTimesThatItCannotKeep`.
