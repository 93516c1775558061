# K556: a token in a URL may last six minutes

Status: fixed

**Found** by an independent tester of the HTTP API. An `access_token` with 355 s left was accepted. Script: `serving/url-token-lifetime-exceeds-limit`.

**Cause.** The limit included a minute for an issuer whose clock is ahead, whether or not it was.

**Fix.** Only an `iat` in the future extends the limit, by its lead and at most a minute. `lineal token` sets that claim.

**Cost.** A token of exactly five minutes without `iat` is refused while its issuer's clock is ahead.

**Test.** `TestURLTokenOfAnIssuerWhoseClockIsAhead`, whose accepted case now has an `iat`.
