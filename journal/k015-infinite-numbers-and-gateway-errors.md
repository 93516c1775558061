# K15: TypeScript stores `[1e999]` as `[null]`, and a gateway's error counts as a node's

Status: fixed

Both were known from [the comparison of the SDKs](sdk-parity.md).

## Infinite numbers

`JSON.parse` gives `Infinity`, which `JSON.stringify` writes as `null`. Outside a frozen container `set` threw, so a payload could also stop devices. A view now keeps such a number, and storage and snapshots write `1e999`. Keeping it only inside payloads would make the next `{ ...value }` throw. The tests in `view.test.ts` had asserted the `null` and the error; they now assert the number, also after a restart, and failed without the fix. A value whose JSON contains `null` is walked once more in a checkpoint.

## Gateway errors

Any error body with a lowercase code was taken for a node's. Nodes now send the header `Lineal-Node`. Without it, a client accepts only the codes of released nodes, and the generic ones, such as `not_found`, only until it has seen the header once. `TestGatewayErrorInANodesFormIsTemporary` in `client` and its twin in `foreign-responses.test.ts` show it. During an upgrade, an old node's generic error may thus be retried on another node.

Every error of a released node's HTTP API has `Cache-Control: no-store`, which a browser can also read across origins. So a generic code without `Lineal-Node` needs that too. `TestFirstGatewayErrorWithoutANodesHeadersIsTemporary` and its twin failed without this rule. Behind a proxy that removes the directive, a released node's refusal is retried, and reported as a temporary failure.

**What remained in 0.3.0.** Before a client's first response from a node, a gateway's error with a generic code and that directive looks like that of a 0.2.0 node. Retrying it would hide every refusal of those nodes. A second request cannot tell them apart either, because a gateway may answer it in the same way, or forward only that one. 
**The fix.** Clients of 0.4.0 need not work with nodes of 0.2.0, so an error without `Lineal-Node` is always temporary, and the lists of codes are gone. The cost: behind a proxy that removes the header, a refusal is retried, and the error names the missing header. `TestGatewayErrorInANodesFormIsTemporary` covers the first response too.
