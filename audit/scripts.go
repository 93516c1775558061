package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A script is a sequence of "action:nodes". Digits index a fresh permutation of
// the nodes, and "r" is all nodes but node 0. "probe" requires that writes
// succeed through the given nodes while the faults last. "expire" sleeps for the
// silence after which a node is excluded.

// In nodeScripts, only node 0 ever loses data, and "heal" waits until it has
// caught up, as the fault model requires.
var nodeScripts = []string{
	"kill:0 sleep start:0",
	"kill:01 sleep start:0 sleep start:1",
	"kill:012 start:0 sleep start:12",
	"terminate:0 start:0",
	"pause:0 sleep sleep resume:0",
	"pause:01 sleep resume:0 sleep resume:1",
	"pause:0 sleep sleep pause:12 resume:0 sleep resume:12",
	"kill:0 wipe:0 start:0 heal",
	"kill:0 wipe:0 start:0 sleep kill:0 start:0 kill:1 start:1 heal",
	"kill:0 rollback:0 start:0 heal",
	"kill:0 truncate:0 start:0 supervise:0",
	// Only nodes 0 and 2 have the newest events. Node 0 loses them while node 2 is away.
	"pause:1 sleep sleep kill:02 wipe:0 resume:1 start:0 sleep sleep start:2 heal",
	"kill:1 copy:0 sleep sleep kill:02 rollback:0 start:01 sleep sleep start:2 heal",
	"pause:1 copy:0 sleep sleep pause:2 kill:0 rollback:0 start:0 resume:1 sleep sleep resume:2 heal",
	// The leader may still count node 0's acknowledgements.
	"copy:0 sleep kill:0 rollback:0 start:0 sleep pause:1 sleep resume:1 heal",
}

// moveScripts need a spare node. They fail nodes while replicas move.
var moveScripts = []string{
	"copy:0 drain:0 sleep sleep sleep sleep sleep activate:0 kill:0 rollback:0 start:0 heal",
	"drain:0 sleep kill:1 sleep start:1 sleep kill:012 start:012 sleep activate:0",
	"drain:1 sleep sleep kill:0 wipe:0 start:0 heal activate:1",
	"drain:0 sleep pause:1 sleep sleep resume:1 pause:0 sleep resume:0 activate:0",
}

// finalFaultScript runs last, because a node finds this damage only when it
// reads the data. Until then, no other replica may lose any.
const finalFaultScript = "kill:0 corrupt:0 start:0 supervise:0 sleep kill:1 start:1 sleep supervise:0"

// lossyFaultScript is outside the fault model: every replica loses data.
const lossyFaultScript = "sleep copy:012 sleep sleep sleep kill:012 rollback:012 forget:012 start:012 heal"

// networkScripts name links as "a-b", or "a>b" for one direction, where "c" is
// the clients. "reconnect" restores all links and delivers the bytes that were
// held back; "reset" discards those with their connections. "prepare" is only for
// a probe over a delayed client link; see prepareProbes.
var networkScripts = []string{
	"cut:0-r probe:r sleep sleep reconnect heal",
	"cut:0-rc probe:r sleep sleep sleep reset heal",
	"cut:0>r probe:r sleep sleep reconnect heal",
	"cut:r>0 probe:r sleep sleep reset heal",
	"cut:0-1 probe:0 probe:1 sleep reconnect heal",
	"cut:0>1 probe:1 probe:0 sleep reset heal",
	// Pushes arrive, and their acknowledgements are lost.
	"cut:0r>c sleep reset sleep cut:0>c probe:r sleep reset",
	"prepare delay:0-rc sleep sleep probe:0r sleep reconnect heal",
	"limit:0-rc sleep sleep probe:r sleep reconnect heal",
	// The node that forwards for a cut link fails, and old direct messages arrive late.
	"cut:0-1 sleep sleep kill:2 sleep start:2 sleep reconnect heal",
	"cut:0-1 sleep sleep kill:0 wipe:0 start:0 sleep sleep probe:r reconnect heal",
	// The isolated node changes during its exclusion or readmission.
	"cut:0-r sleep sleep sleep sleep reconnect cut:1-0r sleep sleep sleep reconnect sleep cut:2-0r sleep sleep reset heal",
	"cut:0r-0r sleep sleep reconnect heal",
	// "block" holds back some open connections, and "stale" requires that the stream of "watch" has reported the isolation.
	"block:0-rc expire sleep sleep reconnect sleep block:0r-0r expire sleep reconnect heal",
	"heal watch:0 cut:0-r stale reconnect heal",
	// A rolled-back node reaches only the node that lacks the newest events.
	"copy:0 cut:1-0r sleep sleep sleep sleep sleep kill:0 rollback:0 reset cut:2-0r start:0 expire sleep sleep sleep reconnect heal",
}

// outageScripts restart the other nodes one at a time while node 0 stays down.
// "exclude" waits until no group counts on node 0, and "recover" until the given
// nodes have caught up. A disk that is empty or known to be old waits for node 0.
// "forget" deletes the watermark file, and "assert" is lineal admin assert-disk-current.
var outageScripts = []string{
	"kill:0 exclude:r kill:1 start:1 probe:r recover:r kill:2 sleep start:2 probe:r start:0 heal",
	"kill:0 exclude:r kill:1 wipe:1 start:1 expire kill:2 start:2 start:0 probe:r heal",
	"copy:1 kill:0 exclude:r probe:r kill:1 rollback:1 forget:1 start:1 expire assert:2 probe:r recover:r kill:2 wipe:2 start:2 expire start:0 probe:r heal",
	"cut:0-rc exclude:r copy:1 probe:r kill:1 rollback:1 start:1 expire terminate:2 start:2 reconnect probe:r heal",
	"pause:0 exclude:r kill:12 start:12 probe:r resume:0 heal",
	// Nodes 0 and 1 were a majority before the exclusion, and neither disk knows of it.
	"copy:1 kill:0 exclude:r probe:r kill:12 rollback:1 start:01 expire sleep sleep sleep start:2 heal",
	// Node 2 fails before node 0 is excluded, and alone has the newest events.
	"kill:0 copy:1 sleep kill:12 rollback:1 start:01 expire sleep sleep sleep start:2 heal",
	"kill:0 exclude:r kill:1 start:1 probe:r recover:r wipe:0 start:0 sleep kill:2 start:2 heal",
	// Node 1 is only cut off during an assertion, and returns beside an empty or old disk while the promoted node is away.
	"kill:0 exclude:r cut:1-0r start:0 assert:2 probe:02 kill:02 wipe:2 forget:2 reconnect start:2 expire sleep start:0 heal",
	"kill:0 exclude:r copy:2 cut:1-0r start:0 assert:2 probe:02 kill:02 rollback:2 reconnect start:2 expire sleep start:0 heal",
	"kill:0 exclude:r copy:2 expire cut:1-0r start:0 assert:2 probe:02 kill:02 rollback:2 forget:2 reconnect start:2 expire sleep start:0 heal",
}

// In overloadScripts, "overload" floods the given nodes until "relieve", and "storm" connects empty devices.
var overloadScripts = []string{
	"overload:0r sleep sleep probe:0r storm sleep sleep sleep relieve",
	"overload:0 sleep storm sleep probe:0r sleep relieve",
	"overload:0r sleep sleep kill:0 sleep start:0 storm sleep pause:1 sleep resume:1 relieve heal",
	"storm sleep terminate:0 start:0 storm kill:1 sleep start:1 heal",
}

// In archiveScripts, "disaster" copies the bucket, as if all nodes were destroyed then. "lag" waits until
// the bucket has worked for maxArchiveLag, so that the copy must have all older events.
var archiveScripts = []string{
	"bucketdown expire kill:0 sleep start:0 expire bucketup sleep disaster heal lag disaster",
	"bucketflaky sleep pause:0 expire resume:0 expire disaster kill:1 wipe:1 start:1 heal expire bucketup",
	"lag kill:0 sleep start:0 heal kill:1 sleep start:1 heal pause:2 expire disaster resume:2 heal",
	"lag expire kill:012 start:012 heal kill:0 rollback:0 start:0 heal disaster",
	// A deposed leader still reaches the bucket.
	"bucketflaky cut:0-r expire sleep reconnect heal cut:1-02 expire disaster reset bucketup heal",
}

// evictionScripts restart nodes, which empties their caches, while the only copy of the old events is unreadable.
var evictionScripts = []string{
	"bucketlossy kill:0 start:0 heal kill:1 wipe:1 start:1 heal storm expire bucketup",
	"kill:012 bucketlossy start:012 heal expire expire bucketup disaster",
	"bucketdown sleep kill:0 wipe:0 start:0 heal kill:1 start:1 heal kill:2 rollback:2 start:2 heal bucketup",
	// Replicas with different evicted ranges exchange snapshots.
	"copy:0 expire pause:1 expire expire kill:0 rollback:0 resume:1 start:0 heal kill:2 wipe:2 start:2 heal",
}

// membershipScripts need a spare node. "join" gives the machine of a removed node a new ID.
var membershipScripts = []string{
	"drain:0 sleep kill:1 sleep start:1 remove:0 join:0 heal",
	"drain:0 remove:0 join:0 sleep kill:1 sleep start:1 sleep pause:0 sleep resume:0 heal",
	"kill:0 sleep remove:0 join:0 heal",
}

// systemScripts use the actions of systemfaults.go. "kill" and "unsync" together are a power loss.
// A restart ends a "shift" of the clocks.
var systemScripts = []string{
	"kill:0 unsync:0 sleep start:0 heal",
	"kill:0r unsync:0r start:0r heal",
	"pause:1 sleep sleep kill:012 unsync:012 start:01 sleep start:2 heal",
	"slowsync:0 sleep sleep probe:r detach:0 heal",
	"slowread:0 storm sleep sleep probe:r detach:0 heal",
	"failsync:0 sleep sleep sleep detach:0 supervise:0",
	"fill:0 sleep sleep sleep sleep free:0 sleep supervise:0",
	"shift:0 sleep sleep shift:1 sleep sleep kill:0 start:0 heal kill:1 start:1 heal",
	// Leadership moves between clocks that differ.
	"shift:012 sleep pause:0 expire resume:0 heal shift:0 pause:1 expire resume:1 heal kill:012 start:012 heal",
}

// selectScripts returns the scripts of a value of the flag -faults.
func selectScripts(faultClass string, nodeCount int) ([]string, error) {
	scripts := nodeScripts
	if nodeCount > replicaCount {
		scripts = slices.Concat(nodeScripts, moveScripts, moveScripts)
	}
	switch faultClass {
	case "nodes":
		return scripts, nil
	case "network":
		return networkScripts, nil
	case "outage":
		return outageScripts, nil
	case "overload":
		return overloadScripts, nil
	case "archive":
		return archiveScripts, nil
	case "eviction":
		return slices.Concat(archiveScripts, evictionScripts), nil
	case "system":
		return systemScripts, nil
	case "membership":
		if nodeCount <= replicaCount {
			return nil, fmt.Errorf("nodes=%d: membership changes need more than %d", nodeCount, replicaCount)
		}
		return membershipScripts, nil
	case "all":
		return slices.Concat(scripts, networkScripts, outageScripts, overloadScripts), nil
	}
	return nil, fmt.Errorf("faults=%q: expected nodes, network, outage, overload, all, archive, eviction, membership or system", faultClass)
}

// generateUpgradeScript stops all nodes and starts them with the new binary. Node 0 then returns on a copy from before.
func generateUpgradeScript(random *rand.Rand) string {
	stop := []string{"terminate", "kill"}[random.IntN(2)]
	return "probe:0r sleep copy:0 sleep sleep " + stop + ":0r upgrade:0r start:0r heal probe:0r expire expire kill:0 rollback:0 start:0 sleep sleep heal probe:0r copy:0r"
}
