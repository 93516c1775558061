# K233: `restore` never progressed through a slow tunnel that buffers uploads

Status: fixed

It was a suspicion until a test repeated it. Through a TCP proxy that accepts bytes at once and forwards 64 KB/s, the restore of a 6.5 MiB backup failed after 108 s with "node was silent for 15s", and the store was empty.

## Cause
The client counted its own writes as progress. Once the tunnel had accepted a request, the silence timeout ran while the node was still receiving it. Each retry then shared the link with the abandoned copies. `import`, `push` and Go snapshot uploads use the same client.

## Fix
A body above 8 KiB has a random ID in a header. After 5 s of silence, the client asks `/healthz` how many bytes of it the node has read, and counts an increase as progress.

**Rejected.** A longer or doubling timeout delays the failover from a silent node by minutes. Smaller requests do not help a large event. A proxy need not forward responses with status 102.

## Test
`TestRestorePassesASlowBufferingTunnel` failed without the fix. `TestUploadThatStallsInATunnelTimesOut` checks that an answer without new bytes is no progress. The restore above now takes 110 s, the time that the link needs.

## Cost and limits
One small request every 5 s during such an upload, and four a second while it shows no progress. The timeout still ends an upload to a node of 0.2.0, or if no poll gets an answer for 10 s, as in a tunnel with one queue for all connections.
