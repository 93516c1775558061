/*
 * The rules of internal/core/replication/generation.go: two processes run with the ID of one
 * node, beside two peers. Each may start with any generation, pause anywhere, and reach any peer.
 *
 * Asserted: once a process has finished a comparison, no peer counts the vote or the acknowledgement of
 * a lower generation. So the processes act as the successive starts of one node in recovery.pml.
 *
 * A peer may restart at any time, also with an empty disk. WITHOUT_LOST_DISKS leaves only plain restarts. Without it, the
 * assertion fails for two restarts. WITH_STALLED_DISKS lets a peer answer before it has stored the generation.
 * Each IGNORE_ macro removes one rule, and the check must then fail.
 */
#ifndef RESTART_LIMIT
#define RESTART_LIMIT 1
#endif
#define MAX_GENERATION 8
#define BOTH 3
#define max(a, b) (a > b -> a : b)

/* By process. The generations of process 0 are even, and those of process 1 odd. */
byte generation[2], answers[2];
bit hasCompared[2];
/* knownStarts[2 * x + p] is the generation of peer p that process x knows. */
byte knownStarts[4];

/* By peer: the highest generation of the node in memory and on disk, its own, and the other peer's. */
byte known[2], stored[2], starts[2], otherStarts[2];
bit isComparing[2];

byte comparedGeneration[2], highestCompared, restartCount;

inline learnStart(x, p, start) {
#ifndef IGNORE_DISCARDED_ANSWERS
	answers[x] = (start > knownStarts[2 * x + p] -> answers[x] & ~(1 << p) : answers[x]);
#endif
	knownStarts[2 * x + p] = max(knownStarts[2 * x + p], start)
}

inline repeatComparison(x) {
#ifndef IGNORE_REPEATED_COMPARISON
	hasCompared[x] = 0;
#endif
	answers[x] = 0
}

#ifdef IGNORE_SUPERSESSION
#define accepts(p, x) true
#else
#define accepts(p, x) (generation[x] >= known[p])
#endif

#ifdef WITH_STALLED_DISKS
#define storeBeforeAnswer(p) skip
#else
#define storeBeforeAnswer(p) stored[p] = known[p]
#endif

#define PEER_STEPS(p, other) \
	:: d_step { !hasCompared[x] && accepts(p, x) -> \
		known[p] = max(known[p], generation[x]); storeBeforeAnswer(p); \
		learnStart(x, p, starts[p]); learnStart(x, other, otherStarts[p]); \
		answers[x] = answers[x] | 1 << p } \
	:: d_step { known[p] > generation[x] && known[p] < MAX_GENERATION -> generation[x] = known[p] + 1; repeatComparison(x) } \
	:: d_step { hasCompared[x] && !isComparing[p] && accepts(p, x) -> \
		known[p] = max(known[p], generation[x]); \
		assert(comparedGeneration[x] == highestCompared) }

active [2] proctype Process() {
#define x _pid
	if
	:: generation[x] = 2 + x
	:: generation[x] = 4 + x
	fi;
end:
	do
	PEER_STEPS(0, 1)
	PEER_STEPS(1, 0)
	:: d_step { !hasCompared[x] && answers[x] == BOTH ->
		hasCompared[x] = 1; comparedGeneration[x] = generation[x]; highestCompared = max(highestCompared, generation[x]) }
	od
}

inline restart(p, remembered) {
	known[p] = remembered; stored[p] = known[p]; otherStarts[p] = 0; isComparing[p] = 1; starts[p]++; restartCount++
}

#ifdef IGNORE_STORAGE
#define readStored(p) 0
#else
#define readStored(p) stored[p]
#endif

active [2] proctype Peer() {
#define self (_pid - 2)
#define peer (3 - _pid)
end:
	do
	:: d_step { stored[self] != known[self] -> stored[self] = known[self] }
	:: d_step { restartCount < RESTART_LIMIT -> restart(self, readStored(self)) }
#ifndef WITHOUT_LOST_DISKS
	:: d_step { restartCount < RESTART_LIMIT -> restart(self, 0) }
#endif
	:: d_step { isComparing[self] ->
		otherStarts[peer] = starts[self]; otherStarts[self] = starts[peer];
#ifndef IGNORE_PROPAGATION
		known[self] = max(known[self], known[peer]);
#endif
		isComparing[self] = 0 }
	od
}
