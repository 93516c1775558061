# K243: a failed JWKS fetch after a key rotation gave 401 to valid tokens

Status: fixed

**Found** from a lead, with a real node and a mock provider that failed for 3 s after its rotation. `lineal export` exited after 0.1 s instead of retrying for 30 s (O5). A TypeScript page threw `unauthenticated`; a stream recovered after 10 s.

**Cause.** [K113](k113-node-without-keys-refuses-valid-tokens.md) covered only a node without any key.

**Fix.** A token whose key is missing gets `unavailable` if the latest fetch has failed. The node stays ready, since its other keys work. An expired token still gets 401, because a device that returns with one must replace it.

**Test.** `TestRotationDuringAnOutage` failed before the fix. `TestUnusableResponseKeepsTheKeys` now expects the new error.

**Rerun.** The export succeeded after 11.5 s, and at once without the outage.

**Cost.** During an outage, a device keeps a token of a withdrawn key until that token expires.

**Unchanged.** Within 10 s of a successful fetch for an unknown key, another unknown key gets 401. With 503, a device would not learn that its key was withdrawn.
