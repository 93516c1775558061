# K600: a refused deletion takes effect later

Status: open

**Found** by an independent tester of deletions and revivals.

**Symptom.** The bucket stops answering. Run `delete-store --yes` with two or three URLs, for six stores. The bucket answers again once a command has ended. Expected: a store stays open if its command has said that it "is not deleted". Actual: the command exits 1 after 30 to 35 s, and the store is deleted seconds later. The archive has its events. 5 of 5 runs.

**Cause** (commit b2886774). Each `upload_pending` moves the command to the next URL, and each node runs its own deletion (`internal/server/node/adminapi/deletion.go:87`). One node's refusal does not end the others: `internal/server/node/archiving/deletion.go:170` takes its cancellation for an outdated ticket, and begins again. That code is from bcf36358.

**Script.** [`repro/deletions/refused-deletion-takes-effect`](../repro/deletions/refused-deletion-takes-effect/README.md)
