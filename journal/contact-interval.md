# A hung node and quiet stores

## Problem
A device that only receives notices a hung node when a heartbeat is overdue, which is after 5 s in a crew. The target is 2 s. An app in the background needs the opposite: as few packets as possible.

## Options
1,000 crews of 7 lean devices with TLS, on three nodes with four cores of a quiet machine. One node is stopped for 9 s. Three rounds; writes and cores are from before the fault. The generator's limit on its own dials was lifted. Commit a8a82880 has the script and the prototype.

| Design | Worst window's excess p99 on fast links, s | Writes to devices a second | Cores | Resident MiB |
|---|---|---|---|---|
| Heartbeats every 5 s, devices spread | 4.51, 4.58, 4.51 | 3,340 | 1.05, 1.06, 1.04 | 429 to 464 |
| The same, devices on their leader | 4.58, 4.64, 4.58 | 3,340 | 1.04, 0.91, 0.93 | 443 to 448 |
| An empty envelope after 2 s of silence | 1.93, 1.90, 1.88 | 5,610 | 1.11, 0.95, 0.95 | 442 to 462 |
| After 1 s | 1.18, 1.06, 1.06 | 9,450 | 1.01, 0.97, 1.02 | 426 to 491 |
| After 0.5 s | 1.21, 0.98, 0.96 | 17,900 | 1.31, 1.15, 1.13 | 440 to 458 |
| A standby connection to a follower | 4.51, 4.38, 4.26 | 3,400 | 0.97, 0.92, 0.92 | 626 to 774 |

- Below 1 s, the election of about 1 s is the limit.
- The standby was a paused second connection, whose `Restart` after an election was to raise the alarm. It should have recovered in about 1.3 s. It did not, and I have not found out why, so its latency says nothing about the design. Its cost rules it out anyway: it doubles the connections, and descriptors already bound the fleet's nodes.
- Pings from the device would need two packets for each check, and a read that wakes the node. I did not build them, nor TCP keep-alives, which the kernel of a stopped process still answers.

## Decision
The default stays, and a device can ask for an interval. For the fleet's 1.4 million crew devices, 1 s would add 1.2 million writes a second to about 2 million, and 2 s would add 450,000, on machines that packets already limit. A phone's radio would never rest either.

The same option serves the background. From 5 s, the session is paused and gets one heartbeat and the missed blocks in each interval. It does not become live for that, because this would restart the compression stream of all the store's devices. A push, a head request or an offer makes it live for 10 s. A paused session still gets `Restart`, or its chain would outlive the leader.

The empty envelopes come from one ticker for each node, and go only to the devices that asked. Shortening the feed's heartbeat would have charged the whole store for one device.

## Kills
When a node is killed, the crews' worst window is 0.84, 0.71 and 0.52 s with the devices on their leader, and 0.56, 0.53 and 0.56 s with them spread. The generator lagged by 240 to 320 ms and by 120 to 160 ms, so a part of both is its own. The depot's is 0.26, 0.23 and 0.23 s.
