# K525: nodes evicted events under a manifest that a power loss undid

Status: fixed

**Found** by an independent tester of durability. With a slow `fsync` of a `file://` archive, 1,000 acknowledged events existed nowhere after a power loss.

**Script.** `durability/eviction-trusts-unsynced-manifest`

**Cause.** A manifest is visible between its rename and the sync of its directory, and the evictor took it for durable.

**Fix.** `Get` syncs the directory after its read. A writer also syncs the directories above an object once, because the process that created them may have crashed before doing so.

**Cost.** One `fsync` of a directory for each read of a manifest. Reads of packs have none.

**Test.** `TestDirectoryReturnsOnlyDurableObjects` and `TestDirectorySyncsParentsThatAnotherProcessHasCreated`
