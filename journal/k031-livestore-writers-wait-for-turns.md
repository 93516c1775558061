# K31: with 300 LiveStore writers, 115 to 147 had no commit in 20 s

Status: upstream

Found by the developers, in the [provider's benchmark](livestore.md). Every writer had committed after 34 to 39 s, in order of arrival, so none starves.

## Cause
LiveStore numbers its events itself and rebases only on confirmed ones. A writer must therefore pull the previous writer's events before it can push, and a store commits one push for each round trip. At 60 ms, 300 writers need at least 18 s for one pass. The measured turn takes 105 to 130 ms.

A rerun after the changes for [slow turns](k106-slow-turn-holder-blocks-store.md), on a loaded machine, had 64 of 300 writers without a commit in 20 s, and all with one after 26.2 s. With 50 writers, all had one after 3.8 s.

## Options, none built
- Send the missing events with the response that grants a turn. That could approach the 18 s, and no less.
- Let the server renumber a stale push. It would remove the bound, but depends on private details of LiveStore's merge. It would also commit events that their author has not replayed, and one whose materializer fails would stop every device.

Apps with that many concurrent writers need `@lineal/client`, whose replays run at the same time.

## Test
The benchmark shows it with `--writers 300`. With `@livestore/sync-cf`, 282 writers had no commit.
