# K443: LiveStore's registry opens a store twice

Status: upstream

**Found** by an independent tester of the LiveStore fixes. `StoreRegistry.retain()` directly followed by `getOrLoadPromise()` opens the store twice, also with 0.2.0. In Node.js, an opening or a commit then threw in 4 of 4 runs. Awaiting the load first held.

**Cause.** Not confirmed. Effect's `RcMap.get` may check its map before its semaphore.

**Fix.** None. Without the provider, the registry calls the adapter twice too, and once if the load is awaited first. `docs/livestore.md` lists it.
