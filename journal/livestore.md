# The LiveStore provider

## The problem
LiveStore's leader pushes at the numbers it proposes, waits for a page after a rejection, and interrupts its push on every
page. With plain rejection one writer wins each round trip, and it tends to be the same one. Late placement would avoid that,
but depends on private details of LiveStore's merge, so the provider uses rejection with exclusive turns.

## Decisions
- **The request outlives the call.** If an interrupt aborted the HTTP request, every commit would empty the queue of turns.
  `Pusher` owns one request and the turn token. The latest call of `push` takes the slot when it is free.
- **The event ID is the proposed number.** An event commits only at that number, and is renumbered only after another event
  was pulled there, so one version at most can commit. A content hash would merge equal events, and a stored random ID has
  nowhere to live. `event_id_conflict` (a number reused after a crash) is one more form of "server ahead".
- **A stale push is sent even if the provider knows that it is stale.** Refusing it locally saves a request, but a device that
  always lags by one page would never enter the queue. It waits only for a seq that a response has named.
- **A page ends after the device's own events.** With that line removed, the client-only test leaves `a0 b0 a0 a1` in the log.
- **A replaced history is not `BackendIdMismatchError` by default.** LiveStore would erase pending events, also after a wrong URL
  or a move to Lineal before the log was copied. `reportsBackendIdMismatch` opts in.
- **Retries stay inside the provider.** LiveStore repeats a failed pull without delay and backs a push off to 30 s.
- **The package is outside the npm workspace.** As a member, its `node` 24 was hoisted to the root's `.bin`, where it would run
  every other package, and LiveStore's peer `vitest` 3 downgraded `vite` from 8 to 7.

A test under load found one bug: when the page overtook the acknowledgement, an uninterrupted push was sent again. The server
deduplicated it. The page now completes the push.

## Measurements
`sdk/livestore/bench`: 2,000 events/s offered for 20 s at 60 ms, with the log verified after each run. The machine had a load
average of 80 to 140 on 32 cores, including the benchmark's, so differences below about 25% are noise.

The bound is 50 events for each round trip, 833 events/s, and 18 s for one pass of 300 writers. A turn took about 90 ms
with 10 writers and 105 to 130 ms with 300.

| Writers | With turns, events/s | Without a commit in 20 s | Last first commit, s | `--without-turns`, one run |
|---|---|---|---|---|
| 10 | 490, 560, 574 | 0, 0, 0 | 1.5, 1.2, 1.0 | 606 events/s; 1 without a commit until 37 s |
| 50 | 432, 389, 449 | 0, 0, 0 | 5.3, 5.3, 5.4 | 378 events/s; 24 without a commit, some still at 40 s |
| 300 | 314, 365, 385 | 147, 119, 115 | 38.4, 34.6, 34.2 | 170 events/s; 237 without a commit, some still at 40 s |

With `@livestore/sync-cf` on local workerd, the medians of three runs were 580, 266 and 38 events/s, and 2, 7 and 282 writers
had no commit. Both systems ran on 10 busy AMD EPYC cores, with imitations of LiveStore's leader and events of 247 bytes.

Turns cost 10 writers about 8%, since the holder must pull before it pushes. They cut rejections for each accepted push from
9, 47 and 202 to 1, and the nodes' load at 300 writers from 1.76 to 0.47 cores.

The first run with 300 writers gave 119 events/s. The steps from there, one run each unless listed:

| Change | Events/s | Other effect |
|---|---|---|
| Encode a batch only when it is sent; one `JSON.parse` for each streamed event; a cursor for each page, not each event | 128 | Busiest generator 0.57 to 0.40 cores |
| The same code again, with a higher process priority | 170 | Shows the noise |
| In the generator, the holder of a turn reads its page before the 37 other writers of its thread; no stack trace for an interrupt | 403, 388, 306 | |
| The node encodes a live batch once for all streams (alternated with the row above) | 395, 302, 384 | Nodes 0.58 to 0.50 cores |

The large step corrects the benchmark, not the product: devices do not share a thread. The guess that the node's encoding
delayed the turn was wrong. Sharing it saves 14% of the nodes' processor time and gains no measurable throughput.

Not tried: a request that returns an unused turn early, and the missing events in the response that grants a turn.
