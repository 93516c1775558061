# K682: a quiet store's larger HTTP push never commits during an overload

Status: fixed

**Found** by an independent tester of the changes to admission.

**Symptom.** While many stores overload a node, an HTTP push of a store that is far below its share gets 503 at every retry, until the overload ends. The more stores are busy, the smaller the push that starves. These are single runs on one node with two cores, in seconds until the first commit:

| Busy stores | Push | Commit d674ab15 | Before [the change](wide-overload.md) | 0.4.0 |
|---|---|---|---|---|
| 500 | 1,000 events of 200 bytes | 34, the rest of the overload | 0.3 | 0.2 |
| 500 | An import of 10,000 events | 34, the rest of the overload | 0.7 | 24, the rest of the overload |
| 3,000 | 250 or 1,000 events | 49, the rest of the overload | Not run | Not run |
| 3,000 | 100 events, or one of 200 KB | 7 | Not run | Not run |
| 3,000 | One event of 900 KB | 27 | Not run | Not run |

A device keeps its position. With 3,000 busy stores, its event of 900 KB waited up to 11 s, and so did the small events of another device in that store.

**Script.** `repro/admission/large-push-starves`.

**Cause** (at commit d674ab15). Flows are now ordered by their finish tags, which include the whole cost of a waiting push (`internal/server/admission/queue.go:69` and `:90`). The virtual time advances by one busy store's service, so the push waits until each busy store has received as much as it costs. An HTTP push leaves the queue after 2 s (`internal/server/httpapi/push.go:225`). Its retry gets a new tag with at most `flowCredit` (`queue.go:122`), so the waits never add up.

The bystanders of `TestOverloadOfAnyShapeDoesNotDelayBystanders` push at most 45 events, and never time out.

**Fix.** The finish tag of a store or client with credit includes at most `flowCredit` of a large push. It pays the whole cost afterwards, so its next push waits. Only one child of a flow is exempt at a time. Without that limit, the first large pushes of 100 stores delayed small ones by 1.1 s in virtual time. The script's push now commits in 0.1 s (one run on a busy machine).

**Cost.** A small push can wait behind one more large one. A store without credit still waits for the whole cost, so the later blocks of an import get only an equal share, and may time out meanwhile.

**Test.** `TestLargePushOfAStoreBelowItsShareStartsBeforeItsTimeout`.
