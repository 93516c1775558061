# K549: a proxy's response counts as damage to the archive

Status: fixed

**Found** by an independent tester who followed leads from the code. Behind a proxy that removed `Range` or answered with its own 404, `verify` called an intact archive damaged, and `init --from --allow-partial` created an empty cluster. Script: `leads/proxy-response-counts-as-archive-damage`.

**Cause.** A read checked neither the status nor `Content-Range`, and the library derives `NoSuchKey` from any 404.

**Fix.** `objectstore/s3response.go` takes the range from a whole object, and fails on another range, an HTML page, or a 404 without an S3 error code. Such a failure is no damage, so nothing is skipped.

**Test.** `TestResponseOfAProxyIsNoDamage`.
