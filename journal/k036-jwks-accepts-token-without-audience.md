# K36: a node with a JWKS URL accepted the provider's tokens without `aud`

Status: fixed

**Found** by reading, and shown by an independent tester of readers and tokens.

**Cause.** Without `--jwt-audience`, `aud` was checked only if it was present.

**Fix.** A token that is verified with the JWKS must name the audience, which is `lineal` by default. A token that is signed with the node's own secret may still omit it.

**Test.** `TestProviderTokenMustNameTheAudience`, which failed before the fix.

**Rerun.** The script held with and without its control.

**Cost.** An issuer behind a JWKS that sets no `aud` must add it before the upgrade.
