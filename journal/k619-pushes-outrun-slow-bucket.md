# K619: pushes can outrun a slow bucket

Status: open

**Found** while fixing [K581](k581-overload-outruns-archive.md).

**Symptom.** The archive can lack more than 30 s if the bucket needs much more than 4 s for an upload of 32 MiB, if many stores together exceed its bandwidth, or after a large import. The status shows the lag.

**Tried.** K581's limit on pushes. It expires after 4 s, because a node cannot tell a slow upload from the start of an outage, which must delay no commit. Renewing it with the bytes that a request has sent would cover the first case.

**Test.** `TestKnownBugPushesCannotOutrunASlowArchive` and `TestKnownBugImportOutrunsTheArchive`.
