# K191: `admin remove` did not find a node that had just been added

Status: fixed

An independent tester of the operator's tools found it. Through nginx, `admin remove` directly after `admin add` got 404 in 9 of 12 runs, also with 0.2.0.

## Cause
The endpoints under `/v1/admin/nodes/{node}/` looked for the node in the local placement map. Most nodes get a new map only with the answer to their next report.

## Fix
Before a node answers 404, it asks the controller, whose answer brings the current map.

## Test
`TestEveryNodeKnowsANodeThatWasJustAdded` in `internal/server/node` failed without the fix. Through nginx, 12 of 12 runs then succeeded.

## Cost
While the metadata group is down, an unknown node ID gets 503 instead of 404.
