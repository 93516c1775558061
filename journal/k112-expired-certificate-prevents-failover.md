# K112: one node's expired certificate stopped the command line and the Go SDK's HTTP reads

Status: fixed

**Found** by an independent tester of the operator's tools. With three URLs, a backup exited 1, and up to half of the SDK instances stayed on that node.

**Cause.** The HTTP client returned a verification error at once and kept the address, and the SDK took that error as final.

**Fix.** The client moves to the next address. The error is final (`ErrNoTrustedNode`) only when every address has failed in that way in a row.

**Test.** `TestUntrustedCertificateIsFinalOnlyOnEveryAddress`, which failed before the fix.

**Rerun.** The script held with and without its control.

**Cost.** With a wrong CA and one node down, the error comes after the retry timeout instead of at once.
