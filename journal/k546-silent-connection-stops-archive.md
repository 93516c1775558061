# K546: one silent connection stops the archive

Status: fixed

**Found** by an independent tester of outside services. When a relay discarded the data of the open connections, nothing was uploaded in 152 s and evicted reads got 503, although new connections worked. Script: `services/stalled-http2-connection-stops-archive`.

**Cause.** The transport negotiated HTTP/2, where a timeout resets only its stream, so each retry used the same connection. With HTTP/1.1, each idle connection cost another timeout. A deadline also grew with the object's size, so a stalled PUT of 8 MiB waited 72 s.

**Fix.** `objectstore/s3request.go` runs every request, listings and deletions included, over HTTP/1.1. An attempt ends after 8 s without 64 KiB of progress or a response, which also closes the idle connections. A retry waits longer for a large body, because a proxy's buffer hides an upload's progress. In the script, the upload now follows after 11 s.

**Rejected.** HTTP/2 pings would need a second mechanism for HTTP/1.1, and a proxy answers them for a dead upstream.

**Cost.** A connection for each concurrent request. A write to a silent endpoint now fails after four attempts instead of one.

**Test.** `TestSilentConnectionsAreReplaced` and `TestSlowDownloadOutlastsTheStallTimeout`.
