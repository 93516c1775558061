# K244: after a key rotation, tokens without `kid` got 401 for up to 10 minutes

Status: fixed

**Found** from a lead, with a real node and a mock provider. The node refused the new key's tokens and did not fetch the JWKS, so a device with a valid token made no progress (G8) until the periodic fetch.

**Cause.** A token without `kid` fits every key of its algorithm. Its key never counted as unknown; only the signature failed.

**Fix.** The decision to fetch follows the verification. A token without `kid` that no key verifies counts as one with an unknown key, under the same rate limit.

**Test.** `TestRotationWithoutKeyID` failed before the fix.

**Rerun.** The first request after the rotation got 200, with and without `kid`.

**Cost.** An invalid signature without `kid` is verified twice.

**Unchanged.** A new key under an old `kid` takes effect with the next fetch.
