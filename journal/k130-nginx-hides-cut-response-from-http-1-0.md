# K130: through nginx, a cut response looked complete to an HTTP/1.0 client

Status: fixed

**Found** by an independent tester of the operator's tools. A stream with `until_seq` ended normally without its remaining events.

**Cause.** nginx reports a missing last chunk to such a client by closing normally.

**Fix.** `deploy/nginx.conf` refuses with 505 the HTTP/1.0 requests whose response has an end but no length: `blocks`, `next-block`, and streams with `until` or `until_seq`.

**Test.** `TestNginxCarriesImportsStreamsAndARollingRestart`, which failed before the fix.

**Rerun.** The script held with and without its control.

**Cost.** Such clients, and an outer proxy, must use HTTP/1.1.
