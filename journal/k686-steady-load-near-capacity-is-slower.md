# K686: a steady load near the capacity waits longer than before

Status: open

**Found** by an independent tester of admission.

**Symptom.** Three nodes on two cores get 24 events/s with keys in each of 500 stores of 8 devices, without a fault. The worst window's p99 was 4.3, 2.1 and 2.4 s, against 1.1, 1.0 and 0.8 s before [the new push window](wide-overload.md), in alternating runs on a busy machine.

**Cause.** Not traced. Saturated nodes commit in more than the window's target of 50 ms, so the window may shrink below what the load needs. Before, nearly all such pushes bypassed it. One node in [the fleet's run](where-the-time-goes.md) behaved alike.

**Test.** None. To repeat it:

```sh
jq '.groups = [.groups[1] + {store_count: 500, device_count: 8, events_per_s: 24, store_skew: 0, bursts: []}]' workloads/overload_wide.json > steady.json
taskset -c 2-7 bin/lineal-harness run steady.json --duration 45s --server-cores 0-1 --sdk-share 0.02 --conflict-scope keys
```
