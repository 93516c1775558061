# The cost of a TLS connection

## Problem
A connection with TLS cost a node 1.3 ms to open, against 0.5 ms without, and 7.4 KB more live memory, or 25 KB with the garbage collector's headroom. A storm or a failover opens thousands in a second.

All figures are from a 32-core Xeon guest with a load average of 100 to 200, one run each. Times vary by about 20%; sizes do not.

## Where an opening goes
One node on one core. 4,000 devices of the Go SDK connect at 400 a second, each with its own token, seven to a store. P-256 certificate. The total is 1.0 to 1.2 ms.

| Part | Share |
|---|---|
| Key exchange: X25519; ML-KEM | 17%; 12% |
| Signature | 5% |
| The rest of the handshake: key schedule, ticket, records, system calls | 15% |
| HTTP request, upgrade and accept | 13% |
| Token | 5% |
| `Hello`, subscription and `Welcome` | 6% |
| Garbage collection, the scheduler, the loop and the kernel's other work | 27% |

Only the key exchange is above a tenth, so no single change halves this. A device with a backlog adds the check of its cursor, about 1 ms for reading and decompressing a block, and often a second handshake after a redirect.

## Resumption
The server's thread time for `Handshake`, in µs:

| Key exchange | P-256: full | Resumed | RSA-2048: full | Resumed |
|---|---|---|---|---|
| X25519MLKEM768, the default | 490 | 414 | 1,639 | 286 |
| SecP256r1MLKEM768 | 476 | 378 | 1,482 | 323 |
| X25519 | 289 | 300 | 1,653 | 245 |
| P-256 | 276 | 214 | 2,036 | 216 |

I expected resumption to remove most of the handshake. But TLS 1.3 in Go always repeats the key exchange, and the ticket costs about half of an ECDSA signature. So with P-256, a whole opening went from 1,063 to 1,026 µs, which is noise. With RSA, which many deployments have, it removes three quarters of the handshake. It also saves the certificate chain on a poor link, and its verification on the device.

| Source of the ticket keys | Verdict |
|---|---|
| Random in each process, Go's default | A failover and a restart, which cause the storms, resume nothing. Kept for TLS 1.2, where a stolen key would expose recorded traffic |
| Replicated by the cluster | A secret on every disk and in every backup, a rotation protocol, and no keys before a node has joined |
| A file from the operator | One more secret to distribute and rotate |
| **HKDF of the certificate's private key and the day** | No state. Whoever has that key can impersonate the node anyway, and each resumption has its own key exchange. Nodes with different keys share nothing |

Dropping ML-KEM would save 12%, and was rejected: it weakens a default. Dropping it only for resumed sessions is no better, because the ticket keys follow from a classical key.

Go's client checks a cached certificate against the new host, so the SDK keeps one session for all nodes. It skips `VerifyPeerCertificate` on resumption, so an app that sets it gets none. Node.js does not check the host of a resumed session, so there the cache is by host name.

## Memory
Live heap and stacks for each connection, with its share of a feed. For the second column, each device has pushed one event, and a tenth of them 60.

| | Connected | After pushes |
|---|---|---|
| Before, without TLS | 8.2 KB | 12.8 KB |
| Before, with TLS | 15.0 KB | 20.8 KB |
| Polled sockets without a goroutine, without TLS | 4.2 KB | 4.4 KB |
| The same, with TLS | 10.7 KB | 11.8 KB |
| **And shared read buffers** | 7.4 KB | 7.8 KB |

`tls.Conn` keeps the buffers that held the 1.5 KB `ClientHello`, and grows one to the largest record that it has received. The remaining 3.2 KB are two AES-GCM states and the `tls.Conn`.

| Option | Verdict |
|---|---|
| Kernel TLS | Not available on the test machine, and moves the memory instead of saving it |
| An own record layer after the handshake | It would save 1 KB more, and is cryptographic code to maintain |
| Splitting the `ClientHello` into small records | It shrinks one of the two buffers, and no upload |
| **Replacing the empty buffers through `unsafe`** | 70 lines. Reflection finds the fields by name and type, so another release of Go turns it off and fails a test |

## Large writes
A message above 32 KiB was queued for a goroutine, copied, and written with a system call for each record of 16 KiB. It is now encrypted in pieces of 32 KiB by the sender, until the socket is full. I did not measure this change by itself.
