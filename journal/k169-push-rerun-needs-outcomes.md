# K169: a rerun of `push` failed against nodes of 0.1.0

Status: fixed

An independent tester of the operator's tools saw it once. The fix of [K2](k002-push-ids-shared-between-clusters.md) caused it.

## Cause
A rerun asks `POST outcomes` whether it has reached the same cluster. Nodes of 0.1.0 answer 404.

## Fix
On a node's `not_found`, the command takes the saved IDs, as 0.2.0 did. So K2 remains for such nodes.

## Test
`TestRerunResumesOnANodeWithoutOutcomes` in `cmd/lineal` failed without the fix. It uses a proxy in place of an old node.
