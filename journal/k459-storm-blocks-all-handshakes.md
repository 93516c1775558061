# K459: a storm during a failover blocked all handshakes

**Found** by a black-box test, before any release: `repro/sdk/storm-blocks-all-handshakes`. After a storm that met a failover of 2 s, an idle node refused a device of another store with `overloaded` for 4 to 10 s.

**Cause.** A device with a long backlog is [charged 6 ms](storm-admission.md) once the store's head is known. About 1,700 devices passed admission while there was no leader, and were then charged at once. The debt had no bound and belonged to no store.

**Fix.** These charges stop at a debt of 0.5 s. The other store's device now syncs in 42 to 104 ms.

**Test.** `TestDevicesThatAreChargedAtOnceDelayOthersOnlyBriefly`.

**Cost.** A burst of such devices is undercharged. The storm's next run showed no loss.
