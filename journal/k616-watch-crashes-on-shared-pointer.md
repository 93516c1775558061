# K616: Go's `Watch` crashes the app if a result points to a shared object

Status: fixed

**Found** by an independent tester of the changes to devices and the rebase queue.

**Symptom.** A Go app commits while it watches a query. The result is a struct with a number from the view and the `*client.Store`. `fatal error: concurrent map iteration and map write`, which no app can recover from. 3 of 3 runs. 0.4.0 holds.

**Cause** (commit e93f1b4f). Since ffb3e54f, `client/watch.go:40` hashes everything that the result can reach, without the locks of those objects. `reflect.DeepEqual` stopped at equal pointers. A reachable function also gets a random hash in `client/resulthash.go`, so by reading, equal results repeat.

**Script.** `app-patterns/watch-crashes-on-shared-pointer`

**Fix.** The hash is deleted. `Watch` compares with `reflect.DeepEqual` again, against a result that the app never gets: for a new result whose type has references, the query runs a second time.

**Test.** `TestWatchDoesNotReadAnObjectThatItsResultsShare`.
