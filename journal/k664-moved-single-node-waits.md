# K664: a single node that has replaced another needs an assertion after every restart

Status: fixed

**Found** by an independent tester of the archive's deletions and of a single node's growth.

**How it showed.** A single node with `--replica-count 1` grows by a second one, and is drained and removed. Node 2 then restarts with unchanged flags. Expected: it serves again. Actual: it answers 503 until `assert-disk-current`, after every restart.

**Script.** `moved-nodes/moved-single-node-waits-at-each-restart`.

**Cause.** Since 2659493b, `HasUnknownSeeds` was set for any `--join`, also if all of its nodes were removed, and only another holder cleared it.

**Fix.** `Settings.HasOnlyRemovedSeeds`: with one replica, the only node of a map whose seeds are all addresses of removed nodes counts as a node without `--join`. It does not wait, and it refuses to admit a node. A growth thus needs another `--join`, with which a copy of the disk [waits](growth-needs-an-assertion.md).

**Options that were rejected.**
- Only ignore the removed seeds, as 0.4.0 does. The node could then grow with unchanged flags, and a copy of its disk would serve: K611 again.
- Apply the rule to every replica count. The sole survivor of an accepted loss would refuse its successors.

**Cost.** The next growth needs a restart and an assertion, like the first. The node still waits if `--join` spells a removed node's address in another way, and once if it stops before it has stored the removal, which takes up to about a second.

**Not covered.** After a new growth, an operator changes `--join` back to only addresses that were removed before it. A copy from before that growth, without its peer file and watermarks, then serves, as in [K148](k148-old-disk-after-data-loss.md).

**Test.** `TestMovedSingleNodeRestartsWithoutAnAssertionAndGrowsOnlyWithOne`.
