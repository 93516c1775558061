# K664: a single node that has replaced another needs an assertion after every restart

Status: open

**Found** by an independent tester of the archive's deletions and of a single node's growth.

**How it showed.** A single node with `--replica-count 1` grows by a second one, and is drained and removed. Node 2 then restarts with unchanged flags. Expected: it serves again. Actual: it answers 503 until `assert-disk-current`, after every restart. `docs/failures.md` lists the wait, but no page says that a start without `--join` and with `--node-id 2` ends it.

**Cause** (commit 10ed8b73). `HasUnknownSeeds` is set for any `--join`, also if all of its nodes are removed (`internal/core/startup/startup.go:237`), and only another holder clears it. Commit 2659493b caused it; its parent and 0.4.0 hold.

**Script.** [`repro/moved-nodes/moved-single-node-waits-at-each-restart`](../repro/moved-nodes/moved-single-node-waits-at-each-restart/README.md)
