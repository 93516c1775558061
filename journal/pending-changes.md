# Changes that are not in the product

A capability lands whole or not at all. These are kept as parents of a merge that ignores their content, so apply them with `git cherry-pick`. Each has its own journal entry in its commits.

| Commits | Change | What it lacks |
|---|---|---|
| `cd78c321` | 8% fewer allocated bytes for each event | A measurement of latency |
| `4c6fc2a5` | The leader's stores run in parallel shards | A measurement of throughput, and of a depot |
