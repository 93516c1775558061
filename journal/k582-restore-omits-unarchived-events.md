# K582: `restore --store` succeeded although the archive lacked selected events

Status: fixed

**Found** by an independent tester who adopted Lineal for an app. `--as` with `--until` copied 1 of 6 events and exited 0. The command also accepted a partition whose first upload had not ended.

**Script.** `adoption/restore-until-omits-unarchived-events`

**Cause.** The command compared the archive with nothing.

**Fix.** It asks the cluster for the store's head and an upload, and polls the source until that has the head's cursor, so a lagging copy of the archive does not count. It fails after `--retry-timeout` without progress, unless the archive has an event after `--until` or was complete then. Without the cluster that writes the archive, it fails if the first upload has not ended or if the manifest is behind `--until`, and otherwise reports the time up to which the source is complete. `--timeline` takes a timeline as it is.

**Cost.** One more read of the partition's indexes, and the wait for an upload.

**Test.** `TestCopyOfAStoreIsCompleteOrFails` and `TestStoreOfAnUnfinishedFirstUploadIsIncomplete`.
