# K621: a proxy's page counts as an uploaded pack, and the archive stays damaged

Status: fixed

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** A proxy answers one upload of a pack with status 200 and an HTML page without an ETag. All other requests reach the bucket. Push more events, wait 35 s, and destroy the nodes. Expected: 30 restorable events. Actual: `restore --store` fails, and `verify` finds only the 10 events before that pack, while the status said "at most 2 s behind". 2 of 2 runs, and 0.4.0 too.

**Cause** (commit 97bde3cf). `Put` accepts any status 200, whereas `Replace` requires an ETag (`internal/server/objectstore/s3.go:148`). The check for a proxy's page covers only GET (`s3response.go:36`). The manifest then names a pack that was never stored.

**Script.** `services/proxy-page-counts-as-upload`

**Fix.** Every write needs an ETag in its response. Its content type is not checked, because a service may give any to an empty body.

**Test.** `TestSuccessOfAProxyIsNoUpload`.
