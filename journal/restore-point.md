# What a restore returns while a store's timeline changes

**Problem.** A restore returned the end of a store's newest timeline. That is wrong in two states: while a new timeline is uploaded ([K580](k580-new-timeline-truncates-archived-store.md)), and after a revival has left events out ([K586](k586-restore-returns-removed-events.md)).

| Option | Result |
|---|---|
| Upload a new timeline in one run | Not built. The partition's other stores would wait for the whole store. |
| Let the new timeline list the old one's extents | Not built. It saves the second upload, but a run would list packs that a concurrent repack replaces, and a purged store could stay in such a pack. It does not help if the histories share little. |
| Let a timeline name a parent and a shared prefix | Added [later](#shared-prefixes). Alone it does not help if the histories share little. |
| A second position in the store's head | Chosen. Uploads, eviction and cold reads keep using the newest timeline, and only restores read the **restore point**. |

The point is the old timeline's end after a loss, and the common prefix after a revival, which a binary search over both logs finds. It goes when the new timeline has what the cluster had at the divergence.

A cluster that is restored from the point is, for a while, a prefix of both timelines. Comparing it only with the newest one would declare that whole and remove the point, so an interrupted restore would resume with less. The comparison with the point therefore comes first (`TestInterruptedRestoreKeepsTheRestorePoint`).

The removal keys of a revival are added to the old timeline, so that devices cannot push the left-out events after a disaster either. `restore --store` still reads the events that a revival has left out, and says so, because an operator who chose the wrong `--until` must be able to choose again.

**Format.** `StoreHead.restore_point` is an addition. Heads without it mean what they meant.

## Shared prefixes

With the point alone, the events after a divergence were restorable only once the store was uploaded again ([K618](k618-new-timeline-exceeds-loss-bound.md)).

| Option | Result, by reasoning except for the last |
|---|---|
| Upload the new events first, and fill the gap later | Repacks, cold reads and summaries rely on extents in ascending order. |
| A temporary timeline with the new events, beside a full copy | A second divergence would drop archived events, or the timelines would need chains anyway. The copy also reads evicted events back. |
| **A parent and a shared prefix in the head** | Chosen. |

I had expected every reader to need it. Only three places do: the catalog's and the cold reader's selection of extents, and the summaries. A repack needs no change, because an extent keeps its own timeline, and a purge takes all timelines of a store. A summary cannot be cut, so a takeover summarizes the events between the last whole one and the fork.

The search for the shared prefix starts at the end and keeps its last extent, so it usually reads one. A prefix below 1 MiB is still copied, and so is any after the comparison has met damage.
