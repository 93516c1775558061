# The baseline

Later measurements compare against commit `0589f5d1d82a`, tagged `baseline`. It is the first commit with the README, and the earliest one that was seen to do the whole main job. `52b53f8` starved one writer in store scope in three of three runs, and `1a4ff66` in one of three.

`depot.json` at full size, on a 32-core machine that ran only these three experiments side by side. Each had three cores for its nodes. The two commits ran alternately. All 18 runs passed the checker; the 12 without faults resolved every event and starved no writer.

| | Baseline | `a6bb5b4` |
|---|---|---|
| Store scope, p50 in ms | 378, 430, 446 | 516, 636, 474 |
| Store scope, p99 | 2,040, 2,096, 2,256 | 1,832, 1,928, 2,224 |
| Key scope, excess p99 | 55, 53, 53 | 52, 52, 50 |
| Key scope, server cores | 2.07, 1.93, 1.88 | 1.88, 1.95, 1.92 |
| Gap when each of the three nodes is killed in turn, ms | 22 to 58 | 21 to 42 |

Two differences are unexplained. The median in store scope is higher after the baseline, as was the generator's lag (26 to 33 ms against 16 to 20). And `1a4ff66`, with 200,000 preloaded events and two experiments side by side, needed only 1.22 to 1.24 cores in key scope, with an excess p99 of 42 ms. The larger log, the third experiment or a change in between may be the cause; `fan-out.md` found it to be mostly the machine.

## Faults on separate machines

Five 2-core machines ran `chaos.json` in both scopes at once for 230 s, at `9611f99`. The faults were a real power loss on one node, a partition, a power loss on all nodes, a one-way partition, a node destroyed and replaced with an empty one, and another power loss on all during the drain. Both histories passed, with 19.8 million checks each. The depots' longest gap was 4.3 s, of which the power was off for about 3.

At `8314af6`, a cluster under `scale_out.json` at scale 0.25 grew from 8 to 32 machines (balanced after 23 s), lost one for good (rebuilt by itself), and shrank to 8 (in about 25 s). The history passed with 65 million checks, and the depot's longest gap was 509 ms. `lineal status` showed 2 and 7 partitions as unavailable in the two samples taken during the moves; no busy store had a matching gap.
