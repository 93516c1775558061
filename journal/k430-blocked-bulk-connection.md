# K430: a blocked bulk connection gets no detour

Status: fixed

**Found** by an independent tester of the core. A proxy held every bulk connection from node 1 to node 2, including new ones. Pushes continued, but the store list got 503 on both nodes for the 65 s of the test. All nodes were ready, and the status through node 3 named no problem (R16). After node 2 lost its disk, 10 of its 17 replicas were still empty 48 s later (R5). A blocked live connection gets a detour and does no harm.

**Cause.** The health monitor probes only the live connection, and `RecordUnansweredCall` in `internal/core/health/link.go` ignores neighbors. So neither a failed call nor a stalled snapshot starts a detour.

**Test.** `repro/replication/blocked-bulk-connection` fails, and holds with its control.

**In 0.4.0.** A bulk handshake that times out while the live connection works starts a detour for 5 s, and another attempt, whose failure renews it. Any failure of the connection would not do: each restart of a peer would start a detour. The script holds, and the status names the link.
