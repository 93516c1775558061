# K668: replacing the peer authority fails pushes between distant nodes

Status: open

**Found** by an independent tester of the renewal of peer connections.

**How it showed.** Three nodes have round trips of 300 ms. Under 24 HTTP writers, follow the manual three times: add the new authority, replace the certificate, and remove the old authority, 5 s apart. Actual: 13 to 24 pushes get 503, and the slowest request takes about 3 s instead of 0.9 s. One distant node of three also suffices. Single changes at up to 250 ms failed no request.

**Cause** (commit 10ed8b73). By reading: the sender waits for the end of the old connection before it dials (`internal/server/peer/trust.go:34`, `sender.go:261`). With the handshakes, each link is silent for about four round trips, and all at once. So the fix of K620 (b3340ad6) is incomplete. Release 0.4.0, which kept the connections, holds.

**Script.** [`repro/peer-renewal/rotation-fails-on-distant-links`](../repro/peer-renewal/rotation-fails-on-distant-links/README.md)
