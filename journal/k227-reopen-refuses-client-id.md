# K227: a single tab cannot replace its random client ID during a close

Status: open

**Found** by an independent tester of the clients. A page that reopened its store with `clientId`, in the order of a React effect after a login, got `invalid` and "close its other tabs" in 30 of 30 attempts. It had no other tab.

**Cause.** `adoptIdentity` takes the ownership for proof that no other tab is open, and the page's previous store still holds that lock. `openInOrder` would wait for it, but `openStore` uses that only for exclusive storages.

**Test.** [`repro/sdk/reopen-refuses-client-id`](../repro/sdk/reopen-refuses-client-id/README.md).
