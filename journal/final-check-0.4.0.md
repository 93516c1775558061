# The final check of 0.4.0

A model that wrote none of the product ran these on 8b9d4c36, with new seeds. **No run lost an event or gave a wrong answer. One missed the audit's limit for availability.** The machine had a load of 100 to 300 on 32 cores, so no time here is a benchmark.

| Run | Seed | Events | Result |
|---|---|---|---|
| Audit: all faults, six nodes, TLS | 9101 | 52,691 | Passed |
| Audit: failing archive with eviction, four nodes, TLS | 9102 | 71,059 | Passed |
| Audit: overload, eviction, TLS | 9103 | 39,781 | Passed |
| Audit: network, eviction | 9104 | 44,662 | **16 probes had no outcome in 30 s** |
| Audit: outage, TLS | 9106 | 36,677 | Passed |
| Audit: upgrade from 0.3.0, with its Go devices | 9115 | 29,092 | Passed, but see below |
| Audit: membership | 9116 | 31,089 | Passed |
| Audit: clock jumps, slow reads and a failed fsync | 9117 | 226,041 | Passed |
| Harness: `chaos.json`, and a depot with three faults, in store scope | 9105, 9111 | 231,228 | Passed |
| Harness: `technicians.json` with three faults | 9112 | 110,169 | Passed |
| Harness: 7,700 devices on six nodes, which spill in six faults | 9113 | 90,996 | Passed |
| Harness: 620 stores in five shards, with sixfold bursts and four faults | 9114 | 445,210 | Passed |
| Harness: 300 returning devices, beside a starved replica and three faults | 9118 | 24,773 | Passed |
| The harness and SDK of 0.3.0 at 6,000 whole-store events/s, with a pause | 9119 | About 148,000 | Passed |
| Random pages and streams against a model, and batch reads and `since`, on evicted events with a failing archive | 9100 | 1.5 million read | Passed |
| Both fuzzers of the SDKs | Unseeded | 18,830 | Passed |

Each audit has both scopes and both SDKs, and all but the upgrade have topics. Together they checked 11.5 million deliveries. Seed 9117 hung for 12 min in `strace`, which waited for a node that had exited after a failed fsync. It continued once that tracer was killed, which the audit now does itself. It reached no power loss or full disk.

**A node with limited links kept its leaderships.** In seed 9104, one node's links carried at most 256 KiB/s for 35 s. No node logged a verdict, and HTTP pushes of idle stores had no outcome; devices needed up to 23 s. That script alone took 30 s twice, and 26 and 30 s on 41feed42 beside it, so it is no late regression. At a load of 90 it took 23 s. In virtual time, `health` finds no outlier while the peers' own delay exceeds 100 ms, as it may on such a host ([K482](k482-busy-peers-hide-limited-links.md)). That delay was not recorded, and no run was made on a quiet machine.

**The upgrade audit missed a panic.** It stops all nodes together. If one node of 0.3.0 stops 6 s before the others, it panics on 8b9d4c36 ([K470](k470-old-disk-awaits-uncommitted-map.md)). With the fix, two such upgrades kept all 3,984 acknowledged events.

**Before the freeze,** the same runs found [K473](k473-batch-read-repeats-stores.md), and two other probes of over 30 s on five cores: [K22](k022-http-writers-on-a-delayed-node.md), and a reader of pages that fell behind its flooded store.
