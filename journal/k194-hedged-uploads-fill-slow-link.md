# K194: the hedged copies of an upload filled a slow link

Status: fixed

An independent tester of the operator's tools found it. The fix of [K155](k155-backup-start-fails-behind-nginx.md) caused it, and no release had it. A node was paused for about 20 s while `import` or `push` sent it 2 MB at 0.5 or 1 Mbit/s. All 3 commands failed, after 47 to 133 s. Those of 0.2.0 succeeded in 36 to 66 s.

## Cause
After the silent attempt, seven copies of the request shared the link. One of them made no progress for 15 s, which ended all.

## Fix
A body over 8 KiB is never sent twice at a time. The command hedges `GET /healthz` instead, and sends the body once if that is answered. Such an attempt does not count against the retry timeout, up to the seventh. So an upload still gets past a paused node behind a load balancer, and a cluster that answers nothing still fails it after 30 s.

## Rejected
Repeating only an upload that has stalled: a paused node stalls every copy, and then accepts all of them at once.

## Test
`TestLargeUploadPassesASilentNodeWithoutConcurrentCopies` and `TestSilentUploadsAreBounded` in `apiclient` failed without the fix. The three commands then took 44 to 67 s. Through nginx with one of three nodes paused, 30 of 30 imports and pushes of 250 KB succeeded, within 36 s.

## Cost
An upload waits 15 s each time that the load balancer chooses the paused node.
