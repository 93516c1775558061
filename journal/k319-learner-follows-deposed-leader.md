# K319: the source of a move keeps following a leader that has stepped down

Status: fixed

**Found by** an independent tester of [K267](k267-moved-group-refuses-assertion.md), who killed voters at random times during a drain on real processes. It breaks R1 with E10. No event is lost.

**Steps.** Run four nodes with 30 ms of delay in each direction. Kill node 2, drain node 1, and kill node 4 just after a swap. Start node 2, and run `lineal admin assert-disk-current`. In 4 of 4 runs it refused for 1 to 5 groups, and named `accept-data-loss --gone`. They became resumable once the controller had cancelled their moves, which needs the metadata group.

**Cause.** The leader loses its majority and steps down in the same term. Other replicas learn that from its probes, which went only to the voters and the target. The demoted source is in neither, so it still reported a leader, and `lineal status` omitted it as healthy. The plan then lacked a learner.

**Fix.** A replica without a leader also probes its learners (`sendProbes` in `internal/core/replication/recovery.go`). It awaits the same answers as before.

**Test.** `TestDemotedSourceSubstitutesAfterItsLeaderStepsDown` fails without the fix. The steps above held on real processes in 3 of 3 runs.

**Cost.** One more probe for each such learner.
