# K174: the liveness probe aborted every long repair
Status: fixed

**Found by** an independent tester of disks, as a result of the fix of [K153](k153-repair-of-two-nodes.md). A copy that was slowed to 70 s failed the liveness probe of `deploy/kubernetes.yaml`, and began anew after the restart, in 2 of 2 runs. The script imitated the probe.

**Cause.** The node accepted no connection until the copy was complete. It restarts within its container, so the longer startup probe did not apply. Clients hung for that time too.

**Fix.** From the start of the copy, `/healthz` succeeds, `/readyz` gives the reason, and other connections are closed.

**Test.** `TestNodeAnswersProbesWhileItCopiesItsReplicas` fails without the fix. The script holds with and without its control.

**Cost.** A liveness probe does not end a copy that hangs.
