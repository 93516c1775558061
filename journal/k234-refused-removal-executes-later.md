# K234: a refused `admin remove` took effect later

Status: fixed

**Found** by an independent tester of the fix of [K200](k200-abandoned-admin-request-executes.md). Five nodes ran, nginx served two, and the peer links of one of those, which was drained, stalled. `admin remove 5` was refused with "drain it first". Node 5 was then killed, and the links continued 10 s later. Node 5 was removed for good (R13), in 2 of 2 runs and in one before that fix, but not if nginx served two connected nodes. Likewise, a refused `drain` began once another node was active, and a late `remove` reversed a repeated `add`.

**Cause.** The command hedges its request, so one copy was refused while another waited in the link. Neither a refusal nor an `add` without effect raised the node's version, so the late copy's `base_version` still held.

**Fix.** Every request for a member raises its version, unless it is refused as outdated.

**Tests.** `TestLateCopyOfARefusedRequestIsRefused` and `TestRepeatedJoinRefusesALateRemoval` in `placement` failed without the fix.

**Rerun.** Node 5 stayed active in 2 of 2 runs and in the control. The other two cases held in one run each.

**Cost.** A refusal and a repeated join write a map. Each can make a concurrent command for that node read the state again; beside a loop of refused removals, 40 of 40 drains succeeded.

**Check.** A second tester delivered 687 copies of answered requests again, across 26 kills and pauses of the controller or the addressed node. None changed a node's state, and all 16,747 acknowledged events were kept. Each of 145 removed nodes exited. In 3 of the 120 removals in clusters mixed with 0.2.0, the first `remove` after `drain` was refused with "has no leader", so the node ran until the command was repeated.
