# K433: `dev` reports another cluster as its own

Status: fixed

**Found** by an independent tester of the operator's tools. A second `lineal dev` with another `--data-dir` and the same ports printed that its cluster was ready, and wrote `cluster.json` with the first one's URLs. Its three nodes then exited, and it kept running. A script that waits for that file would write to the other cluster. Release 0.2.0 does the same.

**Cause.** `waitForDevNodes` in `cmd/lineal/dev.go` accepts a 200 from `/readyz` of any process. The other cluster answers before the new nodes have failed to bind.

**Fix.** `dev` binds each client port once before it starts a node, and fails if one is taken. Asking the nodes for their cluster's name was rejected, because the flags after `--` can make that need a token.

**Test.** `TestDevClusterSurvivesAWipedNodeAndARestart`, which hung before the fix.
