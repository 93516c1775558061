# K250: the TypeScript snapshot worker never publishes over a slow uplink

Status: fixed

An independent tester of the fix of [K233](k233-restore-through-a-buffering-tunnel.md) found it. Over 1 Mbit/s, every attempt to publish a view of 8 MB ended with "no data for 12000 ms" (2 of 2 runs of 90 s). Without the limit it took 2 s.

## Cause
`fetch` reports no upload progress, so the silence timeout covered a part's whole upload. Four parts of about 1 MiB share the link.

## Fix
The worker polls the node for the [received size](../docs/http.md#upload-progress), as the Go client does. Browsers do not load that code.

**Rejected.** A timeout that grows with the part's size would delay the failover from a silent node by minutes.

## Test
"the worker continues an upload whose bytes reach the node" failed without the fix, and "the worker repeats an upload that stalls" checks that the timeout remains. The view above is published after 54 s.

## Cost and limits
One small request every 3 s for each slow part, and five a second while it shows no progress. An upload to a node of 0.2.0 must still end within 12 s.
