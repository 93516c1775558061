# K466: an earlier manifest made garbage of evicted events

Status: fixed

**Found** by an independent test of eviction. The manual told the operator to restore a damaged object, and the test restored the previous version of a partition's manifest. The next writer deleted the packs that this version does not list, which had the only copy of 2,000 events. `verify` then called the archive intact.

**Cause.** "An unlisted pack of an earlier generation is garbage" assumes that a manifest never goes back.

| Option | Result |
|---|---|
| Refuse to open a writer whose replica has evicted more than the manifest has | A follower may have evicted more than the leader. |
| Delete unknown packs only at a great age | The loss comes later. |
| **Delete them only after one complete upload** | Chosen. The leader has every committed event, so the listed runs then have all that any replica has evicted. |

Repacks also pause while an upload lacks evicted events, because they would delete packs that the latest manifest lists.

**Test.** `TestEarlierManifestDeletesNoEvictedEvents`.

**Cost.** While one store cannot be uploaded, the packs of a former leader's failed uploads stay.
