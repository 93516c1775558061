# K303: one replica with little free space keeps the snapshot worker failing

Status: fixed

**Found by** an independent tester of the operator's tools. Version 0.2.0 has it too. No event is lost, and the other replicas serve the snapshot.

**How it showed.** One of three nodes had 900 MiB free, which is above the 256 MiB at which `lineal status` reports a disk. The TypeScript worker never called `onPublished`. Each attempt uploaded the view four times and failed with an error that names neither the node nor its disk. By reading, Go's worker does the same, and both repeat that every 5 minutes for each store on that node.

**Cause.** A replica refuses parts below 1 GiB of free space, but still lists them as missing. An upload succeeds if any replica stores it, so the worker never sees the refusal.

**Fix.** A replica that lacks parts and could not store them answers a publication with its reason, so it counts like one that is down. That also covers a `snapshots/` that cannot be written, which had the same effect. If no replica can store them, the worker gets the reasons before it uploads anything.

**Test.** All three cases of `TestPublicationSkipsAReplicaThatCannotStoreParts` fail without the fix. The tester's script held with and without its control.

**Cost.** One small unsynced file write on each replica that lacks parts.
