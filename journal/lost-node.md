# The devices of a lost node

## Problem
At the fleet's density, a node has 14,000 devices and a limit of 16,928. In [a trial](full-fleet.md), the devices of a killed node had a p99 of 8 to 9 s for 20 s, and after a power loss some waited for 73 s.

It reproduces on one machine, with 12 nodes at 82% of `--max-connections`. The nodes' connection counts then show the cause: 10 s after a kill, the set's two other nodes were full, the other nine had hardly gained a device, and 2,400 devices had no node. Three things sent them to the full nodes again and again:

1. `Welcome` listed only the replicas for a failover.
2. Every other node redirected to a random replica, whether that was full or dead. A busy node repeated this for nine in ten.
3. A full node answered the upgrade with 503 and `Retry-After` of 1 to 5 s.

## The roofline
[An opening](tls-connections.md) costs 1.1 ms, so 14,000 cost 15 s of processor time. Two nodes with an idle core each need 8 s for that, **even if they have room**. A redirect from a full node does not help, because that node has by then paid for the handshake. So the first dial must already go elsewhere.

## Design
| Question | Options | Choice |
|---|---|---|
| Where does the first dial go? | The replicas; any of the app's URLs; a list from the node | The list in `Welcome`, which needs no change to the SDKs. It follows from the map alone, since it may be hours old |
| Over how many nodes? | All; a few | The two replicas and 16 others, about 800 devices each. Each of them becomes a busy peer of two leaders, and [a hundred peers](full-fleet.md) cost a machine two thirds of its packet rate |
| By device or by store? | | By store, so that a crew has one subscription. Stores above 64 devices list only their replicas |
| Always? | | Only above 1,000 devices on the node. Below, the replicas take all at once, without relaying |
| How does a node know where there is room? | The controller publishes counts; a cached query; a grant for each device | A grant. The others are 0.5 to 4 s old, and the whole failover takes a second. A dead, full or stalled node grants nothing, and the device is then served where it is |
| Never redirect, and only move later? | | No. After a restart, all devices of 0.3.0 would be relayed for a minute, which is the load of [the first collapse](full-fleet.md) |
| When do spilled devices return? | As soon as the leaders have room; when the set is whole | When it is whole. Meanwhile its nodes lead half as many partitions again, and take small stores only from fuller nodes |
| A full node | 503 at the upgrade; a redirect after `Hello` | It holds up to 768 further connections until their `Hello`, and names a node that has granted. Behind a load balancer it names none, but imposes no delay |
| Fewer reserved descriptors | | Not changed. Of the 3,072, Pebble may use 1,000, peers 512 and those redirects 768. The rest would add under 5% |

A store with over 32 devices on a replica is always granted. In the first version, a set that lacked a node denied them too. By arithmetic, a depot's 100 devices of 0.3.0 would then have stayed on up to 60 nodes, each with a subscription of 2,000 events/s.

## Result
The crews' excess p99 on fast links, in the worst window of 5 s. The stores are the crews, branches and regional stores of `fleet.json`, in key scope with TLS, on 12 nodes. Each cell has three alternating runs, and all passed the checker. A silent node is stopped with SIGSTOP.

| Setup | Fault | Before, s | After, s |
|---|---|---|---|
| 50,000 devices at 82% of the limit, a core for each node, a quiet EPYC guest | Kill | 21.9, 21.6, 21.1 | 0.93, 1.42, 1.05 |
| | Silent node | 24.4, 24.7, 25.0 | 3.9, 4.0, 4.0 |
| 11,400 devices at 79%, four cores there. Four nodes are stopped for 30 to 65% of the time, up to 0.65 s at once | Kill | 16.8, 20.1, 21.6 | 0.87, 0.83, 0.77 |
| 5,700 devices of release 0.3.0 at 82%, two cores of a busy machine | Kill | 12.0, 12.7, 18.3 | 0.79, 0.41, 0.57 |
| | Silent node | 21.4, 20.9, 19.8 | 4.3, 4.4, 4.0 |

Before, the delay lasted as long as the fault. Now it is one window, or two in some runs with 0.3.0. In the first setup, refusals fell from 16,000 to 0, and the nodes used 4.1 to 4.2 cores instead of 4.5 to 4.8. The 4 s are the [heartbeat interval](contact-interval.md) of a quiet store.

Devices of 0.3.0 ignore the list and try their next URL, so their rows are the gain of the grants and of the full node's redirect alone.

Behind a round-robin TCP balancer, the 5,700 devices were lean ones, and the silent node stayed in the rotation. The worst window after it was 9.8, 12.0 and 17.3 s before, with 800 to 1,900 refusals. My first version had 6.2 and 6.1 s and as many refusals: it took a list of several balancers for a choice of nodes, and found none of them with room. Corrected, one run had 4.4 s and 23 refusals.

By accident, one run lost four nodes of 12, so that 900 devices had no room anywhere. They were refused about 100 times a second in all, and the others kept their connections.

## Costs
- A redirect waits for a call between nodes, and for at most 0.5 s if its target has just gone silent.
- A device that replaces its own dead link may first dial a node of another set, and is redirected from there.
- A spilled device has one more hop, and makes a second handshake when it returns.

## A trial on separate machines
Six nodes of three cores then ran 4% of the fleet in store scope. It passed, but the time after the killed node's return was worse than the kill, and the set with the power loss committed nothing for 5 s.

I first suspected the leaderships, which changed up to five times in 35 s. The bytes between nodes showed the cause. Both depots were in one set, so the controller moved one, of about 900 MB, between 155 and 225 s. At 20 to 37 MB/s, that took 0.8 cores at each end. The sender and then a receiver judged their disks slow and gave up their leaderships, and the receiver's disk stalled just when the power loss had left it as the only other voter.

| Seen | Change | Its own effect |
|---|---|---|
| That copy | A move that neither repairs nor drains copies a busy partition at 4 MiB/s plus three times its load | On one machine, a depot's three replicas moved at 6 to 8 MB/s, and the crews' windows stayed under 180 ms. Not compared with the old rate there |
| A node got back other partitions than it had led, since the controller knew only each one's previous leader | It remembers the last leader that it chose, or that lasted a minute, with no replica down | In its model, four overlapping faults left 34 of 60 partitions with another leader, and now at most 6 |
| One survivor led 30 partitions and the other 1 for 45 s, because no degraded group was balanced | They are, above a gap of 1.5 times | 30 to 0 in the model before, and now at most 19 to 11 |
| Steering moved 300 devices a second to saturated machines for 45 s, and between the survivors during a failover | The rate falls with the target's epochs, to a quarter at 32 ms. A set that lacks a node takes small stores only from nodes that are 5% fuller | Not measured by itself |

Balancing all degraded groups failed a test of an assertion, in which a handover left a group without a leader at the checked moment. The gap keeps handovers out of such recoveries.

A slow copy has a cost: a change of the leader restarts it, and so it needs a leader that lasts for minutes. Unexplained: a disk stall of 1.1 to 1.7 s on a survivor, 2 s after the killed node had returned.

## The full fleet: a regression
On 108 nodes in key scope, the kill's worst window was 1.0 s, and 0.26 s from 5 s after it. But the storm's catch-up p99 was 378 s, and the power loss fell into it with 24 to 31 s. The machines were saturated, and the grants had made that much worse.

Traffic between nodes exceeded its usual rate by 279 GB, for 320 GB of catch-up, and the feeds rose by 21,000 within 20 s. So most returning devices were served by nodes that did not hold their store, about two readers of a store on each. They shared no encoding. Writes to peers tripled, the network's delay rose from 2 to 25 ms, and that cut the budget for catch-up to a tenth of a core.

I assume a loop: a grant times out, the device is served where it is, and its blocks then delay further grants, which use the same connection. No metric counts the grants, so I could not confirm that. My mistake is clear without it: "serve the device here" is a safe default for a live crew, and the most expensive choice for a backlog. None of my runs had a storm on more than six nodes, where half of all nodes are replicas.

Now a device with a long backlog is redirected to a replica without a grant. If it declines, as it does after a redirect has timed out, a busy node sends it optional moves for up to 20 s before it serves it.

| 2,000 devices return to 8 stores on 12 nodes; one run each on a busy machine | Between nodes, MB | Catch-up p50, p99, s |
|---|---|---|
| Before, on two cores | 623 | 50, 68 |
| After | 176 | 52, 76 |

Processors limited both runs, and loopback has no link to fill, so they show no gain in time. In a build that ignored all consent to redirects, the optional moves took 197 of 199 devices off a set without such stores within 5 s.

That run also had 2 to 8 elections a second throughout. Nodes judged themselves slow about 20 to 60 times in each 100 s, and each verdict moves ten leaderships away and back. That is unchanged.
