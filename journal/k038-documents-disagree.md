# K38: pages of the manual disagreed

Status: fixed

Found by an independent reader of the manual, who listed its promises. Each pair had been written at different times.

| Subject | What the code does | Now stated in |
|---|---|---|
| Fresh reads | Every HTTP read but `local=true` starts with a fresh head (`startRead`), which is the stronger of the two claims. | `http.md` |
| When a running majority waits | Four cases; `guarantees.md` had two. See K20 and K133. | `replication.md` |
| A restored disk | A node cannot see that its disk is old, so it compares with its peers after every start. | `operations.md` |
| Detecting silence | The heartbeat interval is 20 s after two idle minutes, which `connections.md` omitted. | `delivery.md` |
| The Go version | `go.mod` requires 1.26.8. | everywhere |

No code changed, so there is no test and no cost.
