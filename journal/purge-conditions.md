# What a purge depends on

A purge destroys the only copy of a deleted store. It relied on one wall clock, and assumed that nobody else needed the events and that the cluster's deletion was the latest one.

## The grace period ([K526](k526-clock-jump-purges-deleted-store.md))

| Option | Verdict |
|---|---|
| The median of the nodes' clocks | A single node has one clock, and one time server can mislead all. |
| The bucket's `Last-Modified` | A directory has the writer's clock. |
| Running time and the wall clock together | A clock that is years ahead at the deletion would keep the store for years. |
| **Running time alone** | Chosen. Each upload adds its monotonic time since the previous one, at most two intervals, to a sum in the manifest. Every fault makes the period longer. |

The first version took the sum at the start of an upload, which can precede the deletion. That repeated a mistake of the [first design](archive.md).

## A former owner ([K528](k528-successor-purges-evicted-events.md))

| Option | Verdict |
|---|---|
| The former cluster fetches its evicted events | They may exceed its disks. |
| No purge of an inherited store until an operator says that the former cluster is gone | After a disaster, which is the usual takeover, deleted stores would stay by default. |
| **A hold that the former cluster renews** | Chosen. A destroyed cluster delays nothing. The successor compares only the object's version, and times it with its own sum. |

## The archive and the cluster disagree about a deletion

[Later rules](archived-deletion.md) decide what counts as revived, and abort a revival before its purge.

| The archive | The cluster | Result |
|---|---|---|
| Deleted | Restoring | Deleted ([K530](k530-interrupted-revival-is-never-purged.md)) |
| Deleted | Open, revived or with a new event | Open |
| Deleted | Open otherwise | Deleted, but not purged ([K529](k529-accepted-loss-erases-archived-deletion.md)) |
| Purged | The same, with evicted events | The cluster deletes it again ([K527](k527-accepted-loss-revives-purged-store.md)) |
| Open | Deleted before a restore, a loss or a takeover | Open, until an operator confirms the deletion ([K488](k488-takeover-purges-revived-store.md)) |

Repeating every lost deletion would be simpler, but then a takeover would let another cluster's deletion destroy a store. So the cluster repeats only its own, and only for a store that nobody can read again.

The first version of the last row used the head's epoch as the proof that the cluster had had the store open. Seed 78 of the archive's simulation showed that a deletion during a scan of tombstones resets that epoch, so an ordinary deletion was withheld. The head now has a field of its own.
