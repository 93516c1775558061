# K172: `backup` and `restore` failed on slow links between the nodes

Status: fixed

An independent tester of the operator's tools found it. With 92 MiB in 32 stores, `restore` failed after 30 s on peer links of 5 and 10 Mbit/s, and `backup` at 3 Mbit/s.

## Cause
- Both commands sent 16 requests of 1 to 2 MiB at once. These waited behind each other until all timed out, and the retries kept the links full.
- `backup` repeats a late request, to get past a paused node. Each repetition fetched another copy of the page from a replica, so it failed even with `--parallelism 1`.

## Fix
- The number of concurrent requests starts at 1 and follows the response delay (`internal/server/backup/window.go`). A silent node does not count as a delay.
- The delay before a repetition follows the recent maximum. The average was low, because a node answers at once from its own replicas.
- A node fetches a page once for all repetitions of a request, which have one `request_id`. Older nodes ignore that field.

## Attempts
- With the first two changes alone, `backup` still failed after 80 s.
- Sharing a page only among requests with the same barrier failed in 1 of 2 runs while all stores were being written.

## Rerun
One run each, before `request_id` was added, through proxies that limit the rate into each node:

| Command | Links | Data | Result |
|---|---|---|---|
| `backup` | 3 Mbit/s | 92 MiB | 106 s |
| `restore` | 10 Mbit/s | 92 MiB | 120 s |
| `restore` | 5 Mbit/s | 31 MiB | 74 s |
| `restore` | 5 Mbit/s | 92 MiB | Still running at the script's limit of 150 s |

With writers on all stores, a backup of 31 MiB at 3 Mbit/s succeeded in 3 of 3 runs with 32 partitions, and in 2 of 2 with 1,024.

The window does not hold back requests that have begun. So by reading, a link that becomes slow during the command can still fail it visibly.

## Test
`TestRepeatedPageRequestsCrossASlowLinkOnce` failed without the fix. `TestWindowFollowsTheResponseDelay` covers the new window alone.

## Cost
Four rounds of requests pass before 16 run at once. A cluster that takes over 1 s for a single request gets one at a time.
