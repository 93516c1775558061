# A second connection before the first is given up

## Problem

A device closed a silent connection after two heartbeat intervals plus 0.5 to 6 s, and only then dialled. On `bad_links.json`, the slowest 1% of the crews took 8.5 s, of which 7.4 s were detection. A shorter timeout would have made every stall cost a reconnect.

## Design

`internal/device/failover/doc.go` has the rules. The choices behind them:

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| How does a move avoid a gap? | The machine skips the events that the new connection repeats, and pushes once their hash matches its cursor. | Pausing the old connection at the `Hello`: a gap of a round trip, or of an election. |
| What does an unanswered push mean? | `Ping` first. | Dialling at once: on a quiet store the candidate always answers first, so a slow leader would make every writer reconnect. |
| What bounds the attempts? | A margin that doubles with each alarm, like a retransmission timeout. It replaced the TypeScript SDK's own factor for long messages. | A token bucket: once it is empty, a real failure waits for the full timeout. |
| Which connection wins at the sequencer? | The higher number of one random instance ID. Clones keep the old rule. | Chain numbers that continue across connections: a restarted device would lose to its own dead chain. |
| When is a quick redial free? | When the dial failed in under 1/8 of the quickest success. | Error codes: browsers report none. |
| Where does an early `Hello` go? | In headers, with the token in `Authorization`. Only Go sends it. | The URL or the subprotocol, which browsers can set: proxies log both. |

## Quiet crews

A device that only reads learns of a dead link from a missing heartbeat, so the interval H sets both the delay and the cost. If a frame counts as a heartbeat, a store with λ events/s needs λ/(e^(λH) − 1) heartbeats a second. Computed for `fleet.json`:

| H | 3 s | 5 s | 7 s | 15 s |
|---|---|---|---|---|
| Writes a second | 255,000 | 102,000 | 48,000 | 4,000 |

The fleet can afford about 110,000. In `bad_links.json`, a fifth of the devices fall silent once a minute, so an estimated 3% of deliveries would take over 3 s at 15 s, and 1% at about 7 s. So the interval is 5 s under any load, and the 15 s of an overloaded node is gone. It had hidden that the interval ran from the last heartbeat and not from the last write. The fleet's figure is not measured; a test checks the formula on one feed.

## Measurements

Key scope, p99 in ms, **one run each on a shared, busy machine**, with the same seed along a row. The second column adds the planner, `Ping`, the order of connections and the heartbeat rule; they were not measured apart, but the stages separate detection from redialling. The third column also has ten minutes of other changes, except for the kill.

| | Before | Second connection | And the early `Hello` |
|---|---|---|---|
| `bad_links.json`, crews | 7,584 | 1,448 | 1,352 |
| … their slowest 1%: detection, connecting | 7,429, 811 | 2,198, 415 | |
| `bad_links.json`, busy store | 1,336 | 996 | 916 |
| `depot.json`, 150 s (the links allow 588) | 860 | 732 | 700 |
| … poor writers (2,320) | 4,192 | 3,696 | 3,600 |
| … the slowest 1%: detection, connecting | 55, 318 | 0, 89 | |
| Leader killed, worst window's excess, fast links | 660 | 378; 306 beside the next column | 253 |
| Leader isolated, the same | 3,024 | 1,640; 4,016 beside the next column | 3,536 |

The two slow isolations were a surprise. Devices reached another node in time, and waited there for about 2 s, which is the timeout of a block read from the isolated replica. Detection had been slow enough to hide that. Nodes now skip silent replicas. That explanation comes from the stages and the code; these runs were not repeated since.

In the planner's model of a uniformly slow cluster, where messages come every 1, 3 or 8 s instead of every 0.5 s, a device makes 19 to 46 attempts in ten minutes.

## Mistakes and gaps

- At first every alarm doubled the margin, also one that a missing network then confirmed, so unstable links were detected later and later. Those no longer count.
- The TypeScript port left a timer behind after `close`, which the test with both SDKs found.
- A primary that delivers steadily but late raises no alarm. Only the node's `Move` ends that.
