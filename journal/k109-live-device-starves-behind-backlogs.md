# K109: a live device starved while 300 others uploaded their backlogs

Status: fixed

**Found** by an independent tester of overload. One small event was unconfirmed after 80 s, in which 24,000 others committed.

**Cause.** Waiting chains take turns in the window, and one round of all took about 20 s. A chain that waited for room heard nothing. After 15 s its device started a new one, at the end of the line.

**Fix.** Both parts are in the leader, so they cover devices of earlier releases. A chain that only waits gets an offer with nothing to replay every 4 to 8 s. And an event keeps its position among the waiting ones, and its time, in a new chain or connection.

**Tests.** `TestWaitingChainGetsOffersBeforeItsDeviceTimesOut` and `TestWaitingEventKeepsItsProgressInANewChain` failed before the fix.

**Rerun.** The script held: the event was confirmed after 20.0 s, and 21.3 s in the control. It still waits for one turn of each backlog.

**Cost.** One small offer and its answer for each waiting device every 4 to 8 s.
