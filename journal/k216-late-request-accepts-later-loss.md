# K216: a late `accept-data-loss --yes` accepted a later loss

Status: fixed

**Found** by a developer who looked for the mistake of [K200](k200-abandoned-admin-request-executes.md) in the other admin requests. A proxy kept the command's first request, and its retry succeeded. Later, two of three nodes acknowledged an event and restarted without their volumes. The proxy then delivered the request. When the volumes returned, the event was gone, in 2 of 2 runs and in one with 0.2.0. Without the late request, it was kept.

**Cause.** The request did not name the outage for which the operator had confirmed it. Nor did `assert-disk-current`, which could so cover a disk that was restored afterwards. The node that executed an assertion even sent it to the nodes that had not answered.

**Fix.** The placement's version cannot serve, because the metadata group may be stopped too. Each process has a random start ID instead. Both commands read those of the answering nodes and send them. The request is refused unless exactly those processes answer. Each node also checks an assertion against its own start ID.

**Limits.** As for K200, a request without the condition and nodes of 0.2.0 are not covered. Two cases remain by reading, and were not reproduced: a later outage in which exactly the same processes answer, and an order to substitute that stalls between two nodes, after their assertions, while a substitute restarts on an old disk.

**Tests.** `TestLateLossAcceptanceAcceptsNoLaterLoss` and `TestLateAssertionCoversNoLaterStart` in `cmd/lineal` failed without the fix.

**Rerun.** The late request got 409 and the event was kept, in 2 of 2 runs. The control held.

**Cost.** `accept-data-loss --yes` and `assert-disk-current ID` ask the nodes once more, which takes up to 2 s beside a silent one. That request caused [K248](k248-recovery-commands-fail-behind-nginx.md).

**In 0.4.0.** The conditions are required. A confirmation also carries `loss_id`, a digest of the losses with their terms and log indexes (the terms alone stay the same if the leader is among the silent nodes), so it covers no later outage of the same processes. An assertion and its orders reach each node in one call, which is bound to that node's start ID. A late assertion for the same processes is still true, because it no longer speaks of the missing nodes.
