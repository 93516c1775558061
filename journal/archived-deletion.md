# When the archive's deletion ends

The [first rules](purge-conditions.md) caused four bugs within an hour: [K598](k598-revival-evicts-nothing.md), [K599](k599-upgraded-revival-stays-deleted-in-archive.md), [K601](k601-archive-forgets-second-deletion.md) and [K602](k602-restored-store-stays-deleted-in-archive.md). They inferred an operator's intent from `RevivalIndex`, and made eviction depend on the deletion. Two rules replace them.

## 1. A restore or a new event ends it

The last request of every `restore --store` makes the leader record a random restore ID for the store. The options for its order relative to the deletion were compared by reading.

| Option | Verdict |
|---|---|
| Any other `RevivalIndex` | The former rule. An older state differs too, and a restore into an empty store changes nothing. |
| The restore names the deletion that it ends | A restore from a backup does not know the archive. |
| A Raft index or a counter | It starts again after a loss and in another cluster. |
| The history ID at the restore | The restore of a neighbor can change that before the next upload, and old disks keep it. |
| A time | One wrong clock would outrank all later restores. |
| **A random ID, and the archive lists those that it has seen** | Chosen. A deletion uploads the store first, so every earlier ID is listed. |

Each doubt keeps the store: a loss that goes back over 16 restores, or to one that no upload saw, ends the deletion. A new event still ends it too, because an acknowledged push must survive a disaster.

## 2. Nothing is purged while the cluster has a log of the store

An unfinished revival used to be purged like a deleted store, and so could evict nothing.

| Option | Verdict |
|---|---|
| A revival ends the deletion when it begins | That is 0.4.0, and [K530](k530-interrupted-revival-is-never-purged.md). |
| Never purge an unfinished revival | An interrupted command would keep a deleted store for ever. |
| **Abort the revival, and purge after that deletion** | Chosen. Each progress restarts the grace period. The leader checks the phase, the generation and the head with its proposal, so a revival either ends or is aborted. |

An evicting cluster uploads a revival that the newest timeline lacks into a new one. The [restore point](restore-point.md) stays at the deleted store until the revival ends, so a repeated command never takes a part for the whole.

## The tests

An independent tester showed that the archive's simulation passed two mutants. It now knows which deletions a loss has removed, and which stores were open in a complete upload since a takeover, and accepts a disagreement only for those reasons. With its 12 seeds, "a restore ends no deletion" fails one and "deletions are withheld after any new epoch" at least five. 120 seeds hold without a mutant.

The audit accepted `upload_failed` for ever. It now allows two refusals without a fault of the bucket in the last 30 s, and none without an archive.
