// Package failover decides when and where a device connects, and which connection it uses.
//
// The primary is the one connection that delivers to the device and pushes. While there
// is none, or it is silent, stale or asked to move, up to two candidates are open beside
// it. The first node to answer becomes the primary, and the candidates close if the
// primary recovers before that. So a stall costs no reconnect, and a dead connection
// costs no timeout.
//
// A device returns to the node that it used last, which steering has made its store's leader. If that
// fails, it tries the substitutes that this node has named, and then the configured URLs.
//
// The package does no I/O and reads no clock. A Planner is not safe for concurrent use.
// sdk/client/src/transport/failover.ts has the same logic.
//
// # Timeouts
//
// The margin is the duration of the last dial, or the delay that a loaded node announces, from 0.25 to 3 s. Each
// silence doubles it, and each 30 s without one halve it. A candidate opens:
//
//   - when the primary has been silent for the heartbeat or contact interval, plus the margin;
//   - when a push or a head request has had no answer for twice the margin, plus 1 s for each 8 KB. A slow leader
//     does not count;
//   - after 2 to 4 s in which the node has no contact with a majority;
//   - at once on a Move. The device stays after five failed candidates;
//   - when a dial or handshake hangs for 1 s or twice the last dial, and up to 5 s after failures.
//
// A silent primary is closed 10 s later, or as soon as a candidate finds no network. The device dials again at
// once, and then with a backoff that reaches 1 s quickly and 10 s after about 10 minutes. It obeys a node's retry
// delay, and a proxy's Retry-After of up to 5 s. With TLS 1.3, events flow four round trips after the dial, or
// three in Go.
package failover
