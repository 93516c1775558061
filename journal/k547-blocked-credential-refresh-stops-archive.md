# K547: a blocked refresh of credentials stops the archive and the shutdown

Status: fixed

**Found** by an independent tester of outside services. One blocked call of `credential_process` stopped all uploads without an error, and the node still ran 60 s after SIGTERM. A failed refresh also discarded credentials that were still valid, and sent unsigned requests. Script: `services/stalled-credential-refresh-stops-archive`.

**Cause.** The S3 library refreshes without a deadline and holds a mutex meanwhile, for which requests wait regardless of their contexts. Its chain of providers turns any failure into anonymous access.

**Fix.** `objectstore/s3credentials.go` refreshes beside the requests, with new providers and a timeout, and the library only reads the result. Requests go on while the credentials have time left. A client that has had credentials never becomes anonymous.

**Cost.** The library cannot cancel a `credential_process`, so a blocked one stays behind. The timeout therefore doubles, from 8 s to 2 minutes.

**Test.** `TestStalledCredentialRefreshIsRepeated` and `TestFailedRefreshKeepsValidCredentials`.
