// Package health decides whether a node should give its leaderships and devices to
// the others, and routes messages around a cut link.
//
// Each node exchanges probes with its neighbors, which are at most eight nodes of
// its replica set, and judges only itself, by comparison with them. It needs no controller,
// which might run on the degraded node.
//
// A delay is an outlier if it exceeds Config.MinOutlierDelay, four times the neighbors' median and twice the
// sum of their medians. Evicted neighbors, which are idle, are left out. A message that takes seconds blocks the
// probes of its link, so both ends then time a transfer on their other links to find out which is slow.
// A node that never sends a probe takes no part. Nothing here affects safety.
//
// The package does no I/O and reads no clock. A Monitor is not safe for concurrent use.
//
// # Measurements
//
// Ten times a second, a node measures how late its timers run, a synced write, a read of 4 KiB, and the round trip
// above each link's best, if all links have that delay. It is slow after 2 s as an outlier. A growing queue or
// packet loss takes 0.6 s, and a stalled disk moves the leaderships after 1 s. It is cut off after 0.6 to 2 s
// without two-way contact with most of its set.
//
// A round trip of up to 300 ms counts as distance if the link has never been faster. While all links of a set have
// a delay above 40 ms, the timeouts between nodes grow by eight times the excess, up to 8 s, and the election
// timeout to 1.75 s.
//
// # Eviction
//
// A delay is severe from Config.MinOutlierDelay for each 4,000 of the node's devices, and lasting after 1 s for each
// 1,000 beyond the first 1,000. A slow node gives up its leaderships if its delay is either, and its devices if it is
// both. It keeps the devices while a third of its set is out of service or its peers are near their connection limits.
//
// An evicted node moves up to 1,000 devices a second, and serves each until that has a current connection
// elsewhere. It refuses a new device once, and serves one that returns within a minute.
//
// # Detours
//
// If a node's messages have not reached another for 0.6 s, a third node forwards them until the link has worked for
// 3 s. The same holds for a round trip above 1.5 s, if the detour is twice as fast. Nodes of different sets notice
// a cut only when they use the link.
package health
