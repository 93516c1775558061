# Conditional deletions

Five scripts lost acknowledged events to a deletion ([K519](k519-restore-deletes-first-push.md) to [K523](k523-late-deletion-after-revival.md)). Each step assumed what an earlier one had seen: an empty store, a finished upload, or the store that the operator had meant.

## Where the condition is checked

| Option | Verdict |
|---|---|
| In the replicated command, when it is applied | A replica with a damaged head cannot evaluate it, so replicas could diverge. The merge of damaged replicas would need it too. |
| **In the leader, together with the proposal** | Chosen. An entry commits only in its term and in order, and the leader knows its own unconfirmed commits. |

## What the condition is

| Option | Verdict |
|---|---|
| The partition's epoch key | It needs no head, but the revival of another store changes it. The command cannot repeat itself after `state_changed`, so such deletions would fail for no reason. |
| The head's `seq` | It never holds on a busy store, and overlooks tombstones. It serves only the restore of a marker. |
| **The store's generation, and a ticket for the upload** | Chosen. The ticket has the term and the number of cancellations in it, so it proves that the store has refused commits since before the upload. |

Reading the ticket together with the head looked simpler. But another request can cancel the deletion and begin a new one between the two, and the read would then miss the commits that were proposed meanwhile. So the first step returns it.

## A refusal opens the store again

The closed phase used to discard the commits that the sequencer issued, so it could never end in another way ([K448](k448-deletion-loses-latest-events.md)). It now holds them, and a cancellation proposes them. An upload before closing the store would avoid most cancellations, but not all, and adds a step.

## Waiting

An upload can take longer than any request, so the deletion runs on its own, and a request gets `upload_pending` after 10 s. It gives up after 2 s of failures, 10 s without an uploader, or 30 s without a request to the bucket. A store without events is deleted even then. A call between nodes has 2 s and few slots, so the node polls the leader instead of waiting in one.

A cluster that does not own its archive is refused too. It never had a copy, but its operator expects one.
