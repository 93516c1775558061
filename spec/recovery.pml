/*
 * The recovery rules of internal/core/replication: Raft, in which any node may restart
 * and node LOSER may come back with any earlier copy of its disk, the empty one included.
 * With WITH_REMOVAL, the last node also leaves the group; with WITH_PROMOTION, it
 * starts as a learner and becomes a voter; with WITH_EXCLUSION, it becomes a learner
 * and then a voter again. Every change of voters passes through a joint configuration.
 * The model lets the last node act throughout, so it covers any length of its silence.
 * WITH_ASSERTION adds to WITH_EXCLUSION, for three nodes, and starts after the exclusion: the operator may end
 * the comparison of any current disk, and have the last node promoted beside either voter (promotion.go), while
 * the other one keeps running. WITH_WATERMARKS, the term of an order outlives the disk.
 * WITH_DISK_TICKS, the other voter's answer shows LOSER that its disk may be old (disktick.go).
 *
 * Asserted: a term has one leader; of any two committed logs one is a prefix of the
 * other (P1, P2); a replica that counts as a voter holds every committed entry; and an
 * exclusion lets no entry commit on less than a majority of all N disks.
 *
 * A request is delivered from its sender's current state. A response may be acted on
 * arbitrarily late, also after its sender has lost its disk. The answers to a probe
 * arrive one by one. Timers, snapshots, the addition of a learner and progress
 * are left to the seeded tests of the implementation.
 *
 * WITHOUT_BACKUPS leaves only the empty disk, which makes the search about ten times smaller.
 * FIRST_LEADER starts it with that leader and with the joint configuration applied, for five nodes.
 * SECOND_LOSER loses its disk too, once LOSER has lost its own and caught up.
 * WITH_FENCING is a rejected rule: a node moves to a new term before it answers a probe.
 * Each IGNORE_ macro removes one rule, and the check must then fail.
 */
#ifndef N
#define N 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef ENTRIES_PER_TERM
#define ENTRIES_PER_TERM 2
#endif
#ifndef RESTART_LIMIT
#define RESTART_LIMIT 1
#endif
#ifndef LOSER
#define LOSER 0
#endif
#if MAX_TERM * ENTRIES_PER_TERM > 8
#define entries short
#else
#define entries byte
#endif

/*
 * A log is a set of bits, one for each (term, position in the term). So a prefix is a
 * subset, and the more complete of two logs is the greater number.
 */
#define entry(t, position) (1 << ((t - 1) * ENTRIES_PER_TERM + position))
#define isPrefix(a, b) ((a & b) == a)
#define max(a, b) (a > b -> a : b)

#define node(n) (1 << n)
#define ALL ((1 << N) - 1)
#define MOVER (N - 1)
#define countNodes(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1))

/* A node's applied membership. In the NEW stage of a removal or an exclusion, MOVER is a learner. */
#define OLD 0
#define JOINT 1
#define NEW 2
#define REMOVED 3
#define READMITTING 4
#define READMITTED 5
#define OTHERS (ALL & ~node(MOVER))
#ifdef WITH_PROMOTION
#define OLD_VOTERS OTHERS
#define NEW_VOTERS ALL
#else
#define OLD_VOTERS ALL
#define NEW_VOTERS OTHERS
#endif
#ifdef IGNORE_JOINT_CONSENSUS
#define FIRST_STAGE NEW
#else
#define FIRST_STAGE JOINT
#endif
#define isJoint(s) (s == JOINT || s == READMITTING)
#define votersIn(s) (isJoint(s) -> ALL : (s == OLD || s == READMITTED -> OLD_VOTERS : NEW_VOTERS))
#define voters(n) votersIn(stage[n])
#define isVoter(n) (voters(n) & node(n))
#define isMajorityOf(members, s) (2 * countNodes((s & members)) > countNodes(members))
#define isMajority(n, s) (isJoint(stage[n]) -> isMajorityOf(OLD_VOTERS, s) && isMajorityOf(NEW_VOTERS, s) : \
	(voters(n) == ALL -> isMajorityOf(ALL, s) : isMajorityOf(OTHERS, s)))

/* A learner need not answer if the number of voters is even and no answer shows its promotion. */
#ifdef IGNORE_JOINT_END
#define isLearnerIn(s) (votersIn(s) != ALL || s == JOINT)
#else
#define isLearnerIn(s) (votersIn(s) != ALL)
#endif
#if (N - 1) % 2 == 0 || defined(IGNORE_DEMOTION)
#define canSkipMover(n) (isLearnerIn(newest[n]) && !knowsPromotion[n] && !hasLostVoter[n])
#else
#define canSkipMover(n) (newest[n] == REMOVED)
#endif
#define required(n) ((canSkipMover(n) -> OTHERS : ALL) & ~node(n))
#ifdef WITH_PROMOTION
#define hasPromotion(n) (log[n] & jointStarts)
#else
#define hasPromotion(n) (log[n] & (readmissionStarts | forcedPromotions))
#endif
#ifdef IGNORE_PENDING_PROMOTION
#define reportsPromotion(n) 0
#else
#define reportsPromotion(n) hasPromotion(n)
#endif
/* Beside a lost voter, a majority of all replicas must answer intact, so the learner cannot be skipped. */
#ifdef IGNORE_INTACT_MAJORITY
#define isLostVoter(p) false
#else
#define isLostVoter(p) (p != MOVER && isLost[p])
#endif

/* A change in the log shows that the one before it is committed. */
#define hasUnappliedChange(n) ((stage[n] < JOINT && (log[n] & jointEnds)) || (stage[n] < NEW && (log[n] & (removals | readmissionStarts))) || \
	(stage[n] < READMITTING && (log[n] & readmissionEnds)))
#ifdef IGNORE_PROMOTED_LOG
#define mayBeVoter(n) (isVoter(n) || hasUnappliedChange(n))
#else
#define mayBeVoter(n) (isVoter(n) || hasUnappliedChange(n) || hasPromotion(n))
#endif
#define isElectable(n) (n < N && mayBeVoter(n % N) && isPrefix(committed, log[n % N]))
#define hasElectableReplica (isElectable(0) || isElectable(1) || isElectable(2) || isElectable(3) || isElectable(4))

#if defined(IGNORE_COMPARISON)
#define hasEnoughAnswers(n) true
#elif defined(IGNORE_ONE_PEER)
/* With five nodes, this still meets every majority that n can have been part of. */
#define hasEnoughAnswers(n) (countNodes((required(n) & ~peers[n])) <= 1)
#else
#define hasEnoughAnswers(n) ((required(n) & ~peers[n]) == 0)
#endif

#ifdef SECOND_LOSER
#define mayLoseDisk(n) (restartCount == 0 -> n == LOSER : n == SECOND_LOSER && role[LOSER] != COMPARING && logFloor[LOSER] == 0)
#define mayRestart false
#else
#define mayLoseDisk(n) (n == LOSER)
/* A plain restart is of interest only together with another restart. */
#define mayRestart (RESTART_LIMIT > 1)
#endif
#ifdef WITH_FENCING
#define canAnswer(p) (term[p] < MAX_TERM)
#define fenceTerm(p) observeTerm(p, term[p] + 1); hasVoted[p] = 1
#else
#define canAnswer(p) true
#define fenceTerm(p) skip
#endif

/* The nodes that would answer a heartbeat of leader l. */
#define follows(p, l) (p < N && role[p % N] != COMPARING && term[p % N] == term[l] -> node(p) : 0)
#define followers(l) (follows(0, l) | follows(1, l) | follows(2, l) | follows(3, l) | follows(4, l))

mtype = { FOLLOWER, COMPARING, CANDIDATE, LEADER };

/* On disk. hasVoted is also set for the term that a replica adopts after comparing. */
byte term[N], stage[N];
entries log[N], backupLog;
bit hasVoted[N], isLost[N];
byte backupTerm, backupStage;
bit backupHasVoted, isBackupLost = 1;

/* In memory. peers holds who has answered the probe, or voted. */
mtype role[N] = FOLLOWER;
byte peers[N], termFloor[N], newest[N];
entries logFloor[N];
bit knowsPromotion[N], hasLostVoter[N];
/* The term of the operator's order that a node has accepted, or 0, and the order's voter. hasOldDisk: LOSER has not caught up. */
byte orderTerm[N], orderVoter[N], watermarkTerm;
bit hasOldDisk;
/* acknowledged[n * N + p] is the log that leader n knows p to have. */
entries acknowledged[N * N];

/* The entries of each change of the membership, and the log that MOVER knows to be committed. */
entries jointStarts, jointEnds, removals, readmissionStarts, readmissionEnds, forcedPromotions, moverCommitted, committed;
byte electedTerms, restartCount;

hidden byte i, holders;
hidden entries next, answer;

inline becomeFollower(n) {
	role[n] = FOLLOWER;
	peers[n] = 0;
	for (i : 0 .. N - 1) { acknowledged[n * N + i] = 0 };
	skip
}

inline observeTerm(n, t) {
	if
	:: t > term[n] -> term[n] = t; hasVoted[n] = 0; orderTerm[n] = 0; orderVoter[n] = 0; becomeFollower(n)
	:: else
	fi
}

#ifdef WITH_DISK_TICKS
#define suspectsOldDisk(n) (n == LOSER && hasOldDisk)
#else
#define suspectsOldDisk(n) false
#endif

inline restart(n) {
	becomeFollower(n);
	role[n] = COMPARING;
	termFloor[n] = 0;
	logFloor[n] = 0;
	newest[n] = stage[n];
	knowsPromotion[n] = (reportsPromotion(n) || suspectsOldDisk(n) || (n == LOSER && watermarkTerm != 0 && (log[n] & committed) < entry(watermarkTerm, 0)));
	hasLostVoter[n] = isLostVoter(n);
	orderTerm[n] = 0;
	orderVoter[n] = 0;
	restartCount++
}

inline checkFloor(n) {
	logFloor[n] = (logFloor[n] > log[n] -> logFloor[n] : 0);
	isLost[n] = (isLost[n] && logFloor[n] != 0);
	hasOldDisk = (hasOldDisk && (n != LOSER || logFloor[n] != 0))
}

inline finishComparison(n) {
#ifndef IGNORE_TERM_FLOOR
	observeTerm(n, termFloor[n]);
#endif
#ifndef IGNORE_VOTE_IN_ADOPTED_TERM
	hasVoted[n] = 1;
#endif
#ifdef IGNORE_LOG_FLOOR
	logFloor[n] = 0;
#endif
	checkFloor(n);
	termFloor[n] = 0;
	newest[n] = 0;
	knowsPromotion[n] = 0;
	hasLostVoter[n] = 0;
	becomeFollower(n)
}

/* Sets next to the leader's next entry, or 0. */
inline findNextEntry(n) {
	next = 0;
	for (i : 0 .. ENTRIES_PER_TERM - 1) {
		next = (next == 0 && !(log[n] & entry(term[n], i)) -> entry(term[n], i) : next)
	}
}

inline commit(n) {
	for (answer : 0 .. ENTRIES_PER_TERM - 1) {
		holders = 0;
		for (i : 0 .. N - 1) {
			holders = holders | ((i == n -> log[n] : acknowledged[n * N + i]) & entry(term[n], answer) -> node(i) : 0)
		}
		if
		:: isMajority(n, holders) ->
			next = log[n] & (2 * entry(term[n], answer) - 1);
			assert(isPrefix(committed, next) || isPrefix(next, committed));
#ifdef WITH_EXCLUSION
			assert(isMajorityOf(ALL, holders));
#endif
			committed = committed | next;
			moverCommitted = (n == MOVER -> moverCommitted | next : moverCommitted)
		:: else
		fi
	};
	skip
}

inline applyChange(n, changes, newStage) {
	stage[n] = newStage;
	moverCommitted = (n == MOVER -> moverCommitted | (log[n] & (2 * (log[n] & changes) - 1)) : moverCommitted);
	if
	:: !isVoter(n) && role[n] != COMPARING -> becomeFollower(n)
	:: else
	fi
}

inline proposeChange(n, changes) {
	findNextEntry(n);
	log[n] = log[n] | next;
	changes = changes | next
}

/* A learner ends its comparison on the answer of a leader that a majority has confirmed. */
inline confirmLearner(n, l) {
	holders = followers(l);
	if
	:: isMajority(l, holders) ->
		termFloor[n] = max(termFloor[n], term[l]);
		logFloor[n] = max(logFloor[n], log[l]);
		finishComparison(n)
	:: else
	fi
}

/* Without a leader, a replica copies a more complete log (copy.go). It may stop after it has dropped its own suffix. */
#ifdef IGNORE_COPY_ORDER
#define isCopySource(n, p) (log[p % N] != log[n])
#else
#define isCopySource(n, p) (log[p % N] > log[n])
#endif
#define mayCopy(n, p) (p < N && role[n] == FOLLOWER && (logFloor[n] != 0 || orderTerm[n] != 0) && isCopySource(n, p))

#define hasCurrentDisk(n) (!isLost[n] && (n != LOSER || !hasOldDisk))
#define partner(n) (n == MOVER -> orderVoter[n] : MOVER)
#ifdef IGNORE_ORDER_TERM
#define sharesOrder(n) (orderTerm[n] != 0 && role[partner(n)] == FOLLOWER)
#else
#define sharesOrder(n) (orderTerm[n] != 0 && orderTerm[partner(n)] == orderTerm[n] && orderVoter[partner(n)] == orderVoter[n])
#endif
#define mayAcceptOrder(n) (role[n] == FOLLOWER && hasCurrentDisk(n) && term[n] < MAX_TERM && stage[n] < READMITTED)

inline acceptOrder(n, voter) {
	observeTerm(n, term[n] + 1);
	hasVoted[n] = 1;
#ifdef WITH_WATERMARKS
	watermarkTerm = (n == LOSER -> term[n] : watermarkTerm);
#endif
	orderTerm[n] = term[n];
	orderVoter[n] = voter
}

/* The steps between n and another node p. */
#define PEER_STEPS(p) \
	:: d_step { p < N && p != n && role[n] == COMPARING && !(peers[n] & node(p)) && canAnswer(p) -> \
		fenceTerm(p); \
		peers[n] = peers[n] | node(p); \
		termFloor[n] = max(termFloor[n], term[p]); \
		answer = (mayBeVoter(p) -> log[p] : moverCommitted); \
		logFloor[n] = max(logFloor[n], answer); \
		knowsPromotion[n] = (knowsPromotion[n] || reportsPromotion(p)); \
		hasLostVoter[n] = (hasLostVoter[n] || isLostVoter(p)); \
		newest[n] = max(newest[n], stage[p]) } \
	:: d_step { p < MOVER && n == MOVER && role[n] == COMPARING && role[p] == LEADER && voters(p) != ALL && !hasPromotion(p) -> \
		confirmLearner(n, p) } \
	:: d_step { p < N && p != n && role[n] == CANDIDATE && (voters(n) & node(p)) && role[p] != COMPARING && logFloor[p] == 0 && term[p] <= term[n] -> \
		observeTerm(p, term[n]); \
		if \
		:: !hasVoted[p] && log[n] >= log[p] -> hasVoted[p] = 1; peers[n] = peers[n] | node(p) \
		:: else \
		fi } \
	:: d_step { p < N && p != n && role[n] == LEADER && role[p] != COMPARING && term[p] <= term[n] -> \
		observeTerm(p, term[n]); \
		becomeFollower(p); \
		log[p] = log[n]; \
		checkFloor(p); \
		acknowledged[n * N + p] = log[n] } \
	:: d_step { mayCopy(n, p) -> observeTerm(n, term[p]); log[n] = log[p]; checkFloor(n) } \
	:: d_step { mayCopy(n, p) -> log[n] = log[n] & log[p % N] }

#if defined(FIRST_LEADER) || defined(WITH_ASSERTION)
#define hasStarted (electedTerms != 0)
#else
#define hasStarted true
#endif

active [N] proctype Replica() provided (hasStarted) {
#define n _pid
end:
	do
	PEER_STEPS(0)
	PEER_STEPS(1)
	PEER_STEPS(2)
#if N > 3
	PEER_STEPS(3)
	PEER_STEPS(4)
#endif
	:: d_step { role[n] == COMPARING && hasEnoughAnswers(n) -> finishComparison(n) }
	/* Raft does not campaign with a committed membership change unapplied. */
	:: d_step { role[n] == FOLLOWER && term[n] < MAX_TERM && isVoter(n) && logFloor[n] == 0 && !hasUnappliedChange(n) ->
		observeTerm(n, term[n] + 1); hasVoted[n] = 1; role[n] = CANDIDATE; peers[n] = node(n) }
	:: d_step { role[n] == CANDIDATE && isMajority(n, peers[n]) ->
		assert(!(electedTerms & (1 << term[n])));
		electedTerms = electedTerms | (1 << term[n]);
		role[n] = LEADER; peers[n] = 0; log[n] = log[n] | entry(term[n], 0) }
	:: d_step { role[n] == CANDIDATE || role[n] == LEADER -> becomeFollower(n) }
	:: d_step { role[n] == LEADER -> commit(n) }
#ifdef WITH_ASSERTION
	:: d_step { role[n] == COMPARING && hasCurrentDisk(n) && !hasLostVoter[n] -> finishComparison(n) }
	:: d_step { mayAcceptOrder(n) -> acceptOrder(n, (n == MOVER -> 0 : n)) }
	:: d_step { n == MOVER && mayAcceptOrder(n) -> acceptOrder(n, 1) }
	/* The source is the more complete of the two, and the voter if they are equal. */
	:: d_step { sharesOrder(n) && log[n] >= log[partner(n)] + (n == MOVER) && !(log[n] & entry(term[n], 0)) ->
		assert(!(electedTerms & (1 << term[n])));
		electedTerms = electedTerms | (1 << term[n]);
		proposeChange(n, forcedPromotions) }
	:: d_step { sharesOrder(n) && (log[n] & log[partner(n)] & entry(term[n], 0)) ->
		assert(isPrefix(committed, log[n]) || isPrefix(log[n], committed));
		committed = committed | log[n] }
	:: d_step { stage[n] < READMITTED && (log[n] & forcedPromotions & committed) -> applyChange(n, forcedPromotions, READMITTED) }
#endif
#if defined(WITH_REMOVAL) || defined(WITH_PROMOTION) || defined(WITH_EXCLUSION)
	/* A leader never proposes its own demotion, but may complete it. */
	:: d_step { role[n] == LEADER && n != MOVER && !(log[n] & jointStarts) -> proposeChange(n, jointStarts) }
	:: d_step { role[n] == LEADER && stage[n] == JOINT && !(log[n] & jointEnds) -> proposeChange(n, jointEnds) }
	:: d_step { stage[n] == OLD && (log[n] & jointStarts & committed) -> applyChange(n, jointStarts, FIRST_STAGE) }
	:: d_step { stage[n] == JOINT && (log[n] & jointEnds & committed) -> applyChange(n, jointEnds, NEW) }
#endif
#ifdef WITH_REMOVAL
	:: d_step { role[n] == LEADER && stage[n] == NEW && !(log[n] & removals) -> proposeChange(n, removals) }
	:: d_step { stage[n] == NEW && (log[n] & removals & committed) -> applyChange(n, removals, REMOVED) }
#elif defined(WITH_EXCLUSION)
	:: d_step { role[n] == LEADER && stage[n] == NEW && (log[n] & jointEnds) && !hasPromotion(n) -> proposeChange(n, readmissionStarts) }
	:: d_step { role[n] == LEADER && stage[n] == READMITTING && !(log[n] & (readmissionEnds | forcedPromotions)) -> proposeChange(n, readmissionEnds) }
	:: d_step { stage[n] == NEW && (log[n] & readmissionStarts & committed) -> applyChange(n, readmissionStarts, READMITTING) }
	:: d_step { stage[n] == READMITTING && (log[n] & readmissionEnds & committed) -> applyChange(n, readmissionEnds, READMITTED) }
#else
	:: d_step { role[n] == LEADER -> findNextEntry(n); log[n] = log[n] | next }
#endif
	:: d_step { n == 0 && !hasElectableReplica -> assert(false) }
	:: d_step { mayRestart && restartCount < RESTART_LIMIT -> restart(n) }
#ifndef WITHOUT_BACKUPS
	:: d_step { n == LOSER && restartCount < RESTART_LIMIT ->
		backupTerm = term[n]; backupLog = log[n]; backupStage = stage[n]; backupHasVoted = hasVoted[n]; isBackupLost = isLost[n] }
#endif
	:: d_step { mayLoseDisk(n) && restartCount < RESTART_LIMIT ->
		isLost[n] = isBackupLost; hasOldDisk = 1;
		term[n] = backupTerm; log[n] = backupLog; stage[n] = backupStage; hasVoted[n] = backupHasVoted; restart(n);
		moverCommitted = (n == MOVER -> moverCommitted & backupLog : moverCommitted);
		if
		:: restartCount == RESTART_LIMIT -> backupTerm = 0; backupLog = 0; backupStage = 0; backupHasVoted = 0; isBackupLost = 1
		:: else
		fi }
	od
}

#ifdef FIRST_LEADER
active proctype Start() {
	d_step {
		jointStarts = entry(1, 1); committed = entry(1, 0) | jointStarts; moverCommitted = committed;
		for (i : 0 .. N - 1) { term[i] = 1; hasVoted[i] = 1; log[i] = committed; stage[i] = JOINT };
		role[FIRST_LEADER] = LEADER; electedTerms = 1 << 1
	};
end:
	false
}
#endif

#ifdef WITH_ASSERTION
active proctype Start() {
	d_step {
		jointStarts = entry(1, 1); jointEnds = entry(1, 2); committed = entry(1, 0) | jointStarts | jointEnds; moverCommitted = committed;
		for (i : 0 .. N - 1) { term[i] = 1; hasVoted[i] = 1; log[i] = committed; stage[i] = NEW };
		electedTerms = 1 << 1
	};
end:
	false
}
#endif
