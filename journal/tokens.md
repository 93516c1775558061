# Tokens and browsers

## Problem
Nodes face the internet, any node serves any store, and browsers are clients. A device must not write as another: it could also block the other's event IDs for ever, since IDs never expire. Nothing here was decided by speed; the options were compared by how they fail.

## Rights
| Option | Verdict |
|---|---|
| Patterns such as `"write": ["crew/*"]` | Rejected. Store IDs may contain `*`. An issuer that copies a user-chosen name into a token would grant a prefix. |
| Rules with `store` or `store_prefix` | Chosen. No character is special. A rule with both or neither, which is what an empty variable produces, invalidates the token. |
| Bind the client by `sub` | Rejected. `sub` is usually a user, with several devices whose IDs the issuer does not know in advance. Hence `client_id_prefixes`. |

Write includes read, because an author must replay the log, and a rejection reveals the head anyway. Import needs admin, because it writes as any client. For the same reason as above, `lineal token` refuses an empty `--store-prefix`, and an empty secret file is an error instead of switching authentication off.

The JWT library has one leeway for `nbf` and `exp`. An issuer whose clock is a second ahead would make fresh tokens fail, but a leeway on `exp` would admit a token whose stream must end at once. So the leeway is one minute, and `exp` is checked again without it.

A token that expires during a request gives a 503, not a 401. A 401 promises that the request had no effect, and a push may already have been proposed.

## Browsers
`EventSource` cannot set headers.

| Option | Verdict |
|---|---|
| Cookie | Rejected. It needs credentialed CORS and a defence against forged requests on every path. |
| One-time ticket from a node | Rejected. The next request may reach another node, so tickets need shared state or a shared key, which a JWKS deployment lacks. |
| A token in the URL, on GET only, with at most 5 minutes left | Chosen. It is stateless, and a logged URL is soon useless. |

The `Host` check against DNS rebinding looks at the connection's local address, not at the listen flag. A node that listens on all interfaces without tokens is still protected on loopback, and needs no list of its names for other machines.

Checked in Chromium: a page of an allowed origin pushed with `fetch` and read a payload with a line break through `EventSource`, byte for byte; the same page on another port got neither.

## Slow and large requests
A fixed body timeout cannot serve both a 4 MiB push on a poor link and a client that sends a byte a second, so bodies need a minimum rate instead. Memory is reserved as bytes arrive, because reserving the `Content-Length` would let a few idle requests take the whole budget.

Three mistakes in the first version:
- The budget was a plain share of the node's. On a 256 MiB node it was smaller than the largest valid push needs, which would have been refused with 503 for ever. The test of the limits found it; the budget now has a floor.
- Every buffer needed the budget, so about a hundred stalled downloads would have ended all live streams. Buffers of up to 16 KiB are now exempt.
- A stream sent its keep-alive by timing out its read. That also gave up its position in the catch-up queue, so a wait of more than 5 s could have repeated for ever.

## Audience
A node without `--jwt-audience` accepted a token for any other service of the same provider. Requiring the flag with a JWKS would lock out providers whose access tokens have no `aud`. So a default node accepts no audience or `lineal`, and a configured one requires its own.

## JWKS
`keyfunc` used one timeout for its rate limiter and the fetch, replaced the keys with an empty set, and rejected a set for one key. A longer timeout would have made requests queue for the limiter, and fixed only the first. The node now fetches by itself: all requests with an unknown `kid` share one fetch, and others fail at once until the next is due. `jwkset` still decodes the key material. Skipping a nonconforming key is not enough, because a provider that writes `x5t` in hex does so for every key, so members that verification does not need are not read.

## Empty settings and file modes
A check of the secret alone would have left an empty `LINEAL_JWT_ISSUER` (no check of the issuer), `LINEAL_PEERS` (a cluster of one) and `LINEAL_DATA_DIR`. One hook now refuses every empty setting but three harmless ones.

Pebble has no option for file modes, so `serve` sets the umask. It restricts an existing data directory itself only if that holds nothing else: `--data-dir .` must not close a home directory.

## Replacing keys
A tester who acted as the customer's backend team found that a node gave a final 401 for tokens that were about to become valid: after a key was replaced under the same `kid`, and for a new `kid` within 10 s of a fetch for another. A 401 ends an `EventSource`.

| Option for a token that no key verifies, while the rate limit suppresses a fetch | Verdict |
|---|---|
| 401, as before | Wrong for a new key. |
| Wait for the next permitted fetch | Exact, but an unauthenticated request holds a socket for up to 10 s. With a shorter interval, bad tokens cause a fetch each. |
| Always retryable | A device with a withdrawn key would keep its token until it expires, since only a 401 makes it ask for another. |
| Remember each token until the next fetch | Exact, but state that anyone can fill. |
| Retryable only if `iat`, plus the clock skew, follows the last fetch; without `iat`, if the `kid` is unknown | Chosen. It needs no state, and a false `iat` only changes the kind of refusal. |

The first version let bad signatures under a known `kid` share the limiter of unknown ones. An existing test then failed: one forged token delayed a real rotation. They now have a limiter each, so a node fetches at most twice in 10 s.

The peer authority was read once, so a node that restarted with a certificate of the new authority was refused by the running ones. `RootCAs` of a `tls.Config` cannot change, so both ends now verify the chain in `VerifyConnection`, against a file that is reloaded like the certificates.
