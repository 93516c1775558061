# Topics in the TypeScript SDK, and the server's remainder

[Topics](topics.md) has the design. The measurements are from a busy machine: Node.js 20 with SQLite, one node on the same three cores, loopback, 5 million imported depot events, and 200 of 20,000 jobs (48,333 events).

## The SDK

### Where the backfill runs

The first version read a backfill beside the state machine, in a loop of its own. That repeated the handling of `Welcome`, pings and errors, and had no token refresh and no delivery timeout. The shared scenarios showed those differences. A backfill is now an ordinary connection whose excerpts go to a `TopicSwitch`.

### Storing the held events

| Option | Result |
|---|---|
| The active subscription in the checkpoint's header | 8 KB for 200 names, five times a second. Not built. |
| Rewrite the log at each switch | The first commit after adding a job took 216 and 424 ms. |
| **Append the backfill, and rewrite only when events leave** | 11 ms. Adding a job takes 0.54 s, of which 0.39 s is the device's rebuild. A removal still rewrites, because its data must go. |

What a checkpoint must write follows from the stored rows: their subscription, history and last `seq`. An earlier flag in the replica had to survive deferred checkpoints and reloads.

The request is a row of the `device` log, which the owner already reads in each transaction. A log of its own would have cost every device one more read for each commit. Format version 4 was unreleased, so the new log needed no further version.

An open with other topics first failed at a full quota, where only an open store can free space (seed 5176 of the tab simulation). It now opens with the stored subscription, and repeats the request.

### Cost without a subscription

Decoding and reducing 1,000 events took 2.08 and 2.18 ms, against 2.18 and 2.13 ms before (the best of 1,500, in both orders). The bundle grew from under 82 to 89 KB gzipped. A dynamic import would keep the code out of other apps, but an offline `setTopics` or open would then depend on a chunk that the browser may never have loaded. SHA-256 is from `@noble/hashes`, since `crypto.subtle` is asynchronous and absent without https.

### Found by an independent test

- A refused event that is kept for the app counted as unsettled, so a stream never ended it. It now has a stored flag, and is never retried.
- The manual's first example derived the subscription from a view that the subscribed jobs' own events changed. Leaving a cancelled job deleted the cancellation, and one phone made 708 backfills in 5 s. The manual states the rule, and a device starts one backfill a second after a burst of 8.

## The server

| Problem | Decision |
|---|---|
| A device must know which keys a token has lost. | `Error.forbidden_topics`. Parsing the message would depend on Go's quoting. |
| `authors` and `outcomes` were thought necessary for recovery. | Wrong guess: only old SDKs and snapshots call them, so they stay closed to limited tokens. Streams need `drops`. |
| A block of an imported log can end inside an atomic commit, and a filtered device lacks the IDs that show it. | The node ends an excerpt before the open run. Marking each possible case as partial would keep a dense subscription from ever storing its progress. |
| A takeover's summaries had neither the size of topics nor filters, so each backfill would have read the whole archive. | They carry both. Filters stay on the nodes after an eviction. |
| A node without a replica read the whole log from its peers for each added job. | It asks a replica's index, for up to 32 values. More match nearly every block. |
| No hash covers a skip, so a lagging replica could have skipped by the index of a store that was since restored. | A replica answers only in the reader's epoch. |
| One large whole-store event was copied for every filtered session, outside the memory account. | A flush copies at most 8 MiB. The other sessions lag, and catch up under the account. |

A first sync took 7.4, 7.7, 8.4 and 10.8 s. In a profile of the node, zstd has 39%, selection 22% and reading 15%. Decompressing ahead on one more core could thus save about a third, and was not built. Backward pages use no index.
