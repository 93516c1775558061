/*
 * The rules of internal/core/replication/generation.go: two processes run with the ID of one
 * node, beside two peers. Either may start first, pause anywhere, and reach any peer.
 *
 * Asserted: when a vote or an acknowledgement of a process counts, no peer has counted one of the other process
 * since it answered this one's comparison. So the processes act as the successive starts of one node in recovery.pml.
 *
 * Any answer may come from a stalled disk, and a peer may restart any number of times. It may also lose its
 * disk, unless another node has yet to catch up. WITH_CONCURRENT_LOSSES lifts that condition, which is the fault model's.
 * With WITH_ONE_RESTART, the peers restart only once, which is safe without the condition.
 * Each IGNORE_ macro removes one rule, and the check must then fail.
 */
#define MAX_GENERATION 8
#define BOTH 3
#define max(a, b) (a > b -> a : b)

/* By process. The generations of process 0 are even, and those of process 1 odd. */
byte generation[2];
bit hasCompared[2];
/* Sets of peers: those that have answered, had not stored the generation then, and have counted the other process since. */
byte answers[2], unstoredAnswers[2], outdatedAnswers[2];
/* The peers that have restarted since their answer, and those of which the other peer knows that, in memory and on disk. */
byte restarted[2], knownRestarts[2], storedRestarts[2];

/* By peer: the highest generation of the node, in memory and on disk. */
byte known[2], stored[2];
bit isComparing[2], isLost[2];

#ifdef WITH_ONE_RESTART
bit mayRestart = 1;
#else
#define mayRestart true
#endif

hidden byte learned;

#define copyBits(target, source, mask) target = (target & ~(mask)) | (source & (mask))

#define forgetRestarts(x, mask) restarted[x] = restarted[x] & ~(mask); knownRestarts[x] = knownRestarts[x] & ~(mask); storedRestarts[x] = storedRestarts[x] & ~(mask)

inline discardAnswers(x, mask) {
	answers[x] = answers[x] & ~(mask); unstoredAnswers[x] = unstoredAnswers[x] & ~(mask); outdatedAnswers[x] = outdatedAnswers[x] & ~(mask);
	forgetRestarts(x, mask)
}

inline repeatComparison(x) { hasCompared[x] = 0; discardAnswers(x, BOTH) }

/* Process x learns that the peers in mask have restarted. */
inline learnRestarts(x, mask) {
	if
#ifndef IGNORE_UNSTORED_ANSWERS
	:: hasCompared[x] && (unstoredAnswers[x] & mask) -> repeatComparison(x)
#endif
#ifndef IGNORE_DISCARDED_ANSWERS
	:: !hasCompared[x] -> discardAnswers(x, mask)
#endif
	:: else
	fi;
	skip
}

#define otherPeer(p) (2 >> p)
#define revocableAnswers(x) (hasCompared[x] -> unstoredAnswers[x] : answers[x])

inline store(p) {
	stored[p] = known[p]; isLost[p] = isLost[p] & isComparing[p];
	copyBits(storedRestarts[0], knownRestarts[0], otherPeer(p)); copyBits(storedRestarts[1], knownRestarts[1], otherPeer(p))
}

/* An envelope from process x to peer p, and one back. */
inline exchangeHeaders(x, p) {
	known[p] = max(known[p], generation[x]);
	learned = (restarted[x] & 1 << p) | (knownRestarts[x] & otherPeer(p));
	learnRestarts(x, learned);
	unstoredAnswers[x] = (stored[p] == generation[x] && !(restarted[x] & 1 << p) -> unstoredAnswers[x] & ~(1 << p) : unstoredAnswers[x]);
	forgetRestarts(x, ~revocableAnswers(x))
}

#ifdef IGNORE_SUPERSESSION
#define accepts(p, x) true
#else
#define accepts(p, x) (generation[x] >= known[p])
#endif

#ifdef IGNORE_REPEATED_COMPARISON
#define takeOver(x) skip
#else
#define takeOver(x) repeatComparison(x)
#endif

#define PEER_STEPS(p) \
	:: d_step { accepts(p, x) -> known[p] = max(known[p], generation[x]) } \
	:: d_step { !hasCompared[x] && accepts(p, x) -> \
		exchangeHeaders(x, p); \
		discardAnswers(x, 1 << p); answers[x] = answers[x] | 1 << p; \
		unstoredAnswers[x] = unstoredAnswers[x] | (stored[p] != generation[x]) << p } \
	:: d_step { known[p] > generation[x] && known[p] < MAX_GENERATION -> generation[x] = known[p] + 1; takeOver(x) } \
	:: d_step { hasCompared[x] && !isComparing[p] && accepts(p, x) -> \
		exchangeHeaders(x, p); \
		if \
		:: hasCompared[x] -> \
			assert(outdatedAnswers[x] == 0); \
			store(p); outdatedAnswers[1 - x] = outdatedAnswers[1 - x] | (answers[1 - x] & 1 << p) \
		:: else \
		fi }

active [2] proctype Process() {
#define x _pid
	generation[x] = 2 + x;
end:
	do
	PEER_STEPS(0)
	PEER_STEPS(1)
	:: d_step { !hasCompared[x] && answers[x] == BOTH -> hasCompared[x] = 1; forgetRestarts(x, ~revocableAnswers(x)) }
	od
}

inline restart(p) {
#ifdef WITH_ONE_RESTART
	mayRestart = 0;
#endif
#ifdef IGNORE_STORAGE
	stored[p] = 0;
#endif
	known[p] = stored[p]; isComparing[p] = 1;
	copyBits(knownRestarts[0], storedRestarts[0], otherPeer(p)); copyBits(knownRestarts[1], storedRestarts[1], otherPeer(p));
	copyBits(restarted[0], revocableAnswers(0), 1 << p); copyBits(restarted[1], revocableAnswers(1), 1 << p)
}

/* A peer has caught up once it has compared and synced, and a process once the peers have stored its generation. */
#define isCatchingUp(x) (answers[x] != 0 && (!hasCompared[x] || unstoredAnswers[x] != 0))
#ifdef WITH_CONCURRENT_LOSSES
#define mayLoseDisk(p) true
#else
#define mayLoseDisk(p) (!isLost[1 - p] && stored[1 - p] >= stored[p] && !isCatchingUp(0) && !isCatchingUp(1))
#endif

active [2] proctype Peer() {
#define self (_pid - 2)
#define peer (3 - _pid)
end:
	do
	:: d_step { store(self) }
	:: d_step { mayRestart -> restart(self) }
	:: d_step { mayRestart && mayLoseDisk(self) ->
		stored[self] = 0; copyBits(storedRestarts[0], 0, otherPeer(self)); copyBits(storedRestarts[1], 0, otherPeer(self));
		isLost[self] = 1; restart(self) }
	:: d_step { isComparing[self] ->
		knownRestarts[0] = restarted[0]; knownRestarts[1] = restarted[1];
#ifndef IGNORE_PROPAGATION
		known[self] = max(known[self], known[peer]);
#endif
		isComparing[self] = 0 }
	od
}
