# K227: a single tab cannot replace its random client ID during a close

Status: fixed

**Found** by an independent tester of the clients. A page that reopened its store with `clientId`, in the order of a React effect after a login, got `invalid` and "close its other tabs" in 30 of 30 attempts. It had no other tab.

**Cause.** `adoptIdentity` takes the ownership for proof that no other tab is open, and the page's previous store still holds that lock. `openInOrder` would wait for it, but `openStore` used that only for exclusive storages.

**Fix.** IndexedDB storages open in order too. A memory storage still does not wait, so an app can fall back to one while another open is blocked.

**Test.** "a single tab replaces its random client ID during a close" in `sdk/client/test/tab-faults.test.ts`.

**Cost.** An open waits for the page's earlier stores of the same database that are opening or closing.
