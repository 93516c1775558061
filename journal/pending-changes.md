# Changes that are not in the product

A capability lands whole or not at all. These are kept as parents of a merge that ignores their content, so apply them with `git cherry-pick`. Each has its own journal entry in its commits.

| Commits | Change | What it lacks |
|---|---|---|
| `2a2cd7ef^..f73b5f70` | Topics: specification, model and server | Both SDKs, the checker, the simulator and the manual |
