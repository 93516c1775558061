/*
 * The rebase queue of internal/core/sequencer: three devices with one event each, any
 * scope, replacements that change the scope, drops, evictions, a log offer, a reconnect and a
 * leader change.
 *
 * Asserted: an event or tombstone is proposed only on exactly the events in its
 * scope that a replay with this result saw, in that order (P6), and at most once (P3). The
 * absence of invalid end states shows that every event gets an outcome (P7).
 * An atomic group counts as one event with the union of its scopes.
 * chain.pml and lazy.pml have chains of several events. Timers are left to the simulator:
 * an event may wait outside the queue for any time, which covers the delay limits, the window and the phases of a backlog.
 *
 * Each IGNORE_ macro removes one rule, and the check must then fail.
 */
#include "history.pml"
#define N 3
/* PROBES replaces the leader change by replays outside the queue. Both would need many GB. */
#ifndef PROBES
#define PROBES 0
#endif
/* RECONNECT replaces it, and the log offer, by a push on a new connection. */
#ifndef RECONNECT
#define RECONNECT 0
#endif

#ifndef CHANGE_LIMIT
#define CHANGE_LIMIT 1
#endif

mtype = { UNSENT, PUSHED, WAITING, QUEUED, PROPOSED, CONFIRMED };

/* The leader. */
mtype state[N] = UNSENT;
byte version[N], scope[N], baseSeq[N], minRevision[N], minSeq[N];
bit isValid[N], isSpeculative[N];
byte queue[N], queueLength;   /* published: QUEUED events and those PROPOSED from there */
byte log[N], logLength, head; /* log[head] and later are proposed */
byte revision, reorderedSeq, horizonSeq;
bit wasQueued[N];

/* The devices. A replay reads the published state; its result arrives later. */
byte original[N], sentVersion[N], replayRevision[N], replaySeq[N];
bit hasReplay[N], isRetry[N];
/* What the replays saw: the one in flight, the first, and the one that validated. */
int replayHistory[N], pushHistory[N], provenHistory[N];

byte changeCount, evictionCount, failoverCount;

hidden byte i, j, other, position;
hidden int history, actual, expected, rest, weight;
hidden byte isBlocked, isCurrent, hasPassed, k, seq, adoptedScope;

inline readState(e, seenLength) {
	history = 0;
	for (i : 0 .. head - 1) { history = history * BASE + element(log[i], version[log[i]]) }
	hasPassed = 0;
	for (i : 0 .. seenLength - 1) {
		other = queue[i];
		hasPassed = hasPassed || other == e;
		if
		:: !hasPassed -> history = history * BASE + element(other, version[other])
		:: else
		fi
	}
	replayHistory[e] = history; replayRevision[e] = revision; replaySeq[e] = head
}

inline propose(e) {
	history = 0;
	for (i : 0 .. logLength - 1) { assert(log[i] != e); history = history * BASE + element(log[i], version[log[i]]) }
	keepDependencies(history, actual, e);
	keepDependencies(provenHistory[e], expected, e);
	assert(actual == expected);
	wasQueued[e] = state[e] == QUEUED; log[logLength] = e; logLength++; state[e] = PROPOSED;
	provenHistory[e] = 0; pushHistory[e] = 0; baseSeq[e] = 0; minRevision[e] = 0; minSeq[e] = 0; isValid[e] = 0; isSpeculative[e] = 0
}

inline findPosition(e) {
	position = N;
	for (j : 0 .. queueLength - 1) { position = (queue[j] == e -> j : position) }
}

inline removeFromQueue(e) {
	findPosition(e);
	if
	:: position < N ->
		for (j : position .. queueLength - 2) { queue[j] = queue[j + 1] }
		queueLength--; queue[queueLength] = 0
	:: else
	fi
}

/* An event with one key need not see the commit of the queued events with that key. */
inline setMinSeq(e) {
	seq = (scope[e] == KEY_A || scope[e] == KEY_B -> (head > horizonSeq -> head : horizonSeq) : reorderedSeq);
	for (k : 0 .. queueLength - 1) { seq = (scope[queue[k]] == WHOLE -> reorderedSeq : seq) }
#ifndef IGNORE_UNQUEUED_WRITES
	for (k : seq .. logLength - 1) { seq = (!wasQueued[log[k]] && dependsOn(scope[e], scope[log[k]]) -> k + 1 : seq) }
#endif
	minSeq[e] = (seq < reorderedSeq -> seq : reorderedSeq)
}

inline invalidateDependents(e) {
	findPosition(e);
	for (j : position + 1 .. queueLength - 1) {
		other = queue[j];
		if
		:: state[other] == QUEUED && dependsOn(scope[other], scope[e]) ->
			isValid[other] = 0; minRevision[other] = revision; setMinSeq(other)
		:: else
		fi
	}
}

inline dequeue(e) {
	revision++;
#ifndef IGNORE_REMOVAL
	if
	:: !(version[e] & DROPPED) -> invalidateDependents(e)
	:: else
	fi;
#endif
	removeFromQueue(e); state[e] = WAITING; isValid[e] = 0
}

/* The dependencies of a whole-store event keep their order. That matters only with three queued events, which lazy.pml has. */
#define keepsOrder (queueLength == 3 && scope[queue[2]] == WHOLE)
#define blocks(other, e) (state[other] == QUEUED && (dependsOn(scope[e], scope[other]) || scope[other] == WHOLE || (queue[1] == e && keepsOrder)))
#define canPass(e) (queue[0] == e || (!blocks(queue[0], e) && (queue[1] == e || !blocks(queue[1], e))))

/* Sets isBlocked if e may not pass the queued events before index end. */
inline checkBlocked(e, end) {
	isBlocked = 0; hasPassed = 0;
	for (i : 0 .. end - 1) {
		other = queue[i];
		hasPassed = hasPassed || state[other] == QUEUED;
		isBlocked = isBlocked || blocks(other, e)
	}
}

/* Sets isCurrent if e depends on nothing from log[start] to before log[end]. */
inline checkLog(e, start, end) {
	isCurrent = 1;
	for (i : start .. end - 1) {
		isCurrent = isCurrent && ((version[log[i]] & DROPPED) || !dependsOn(scope[e], scopeOf(version[log[i]])))
	}
}

/* The leader remembers the scopes after horizonSeq. A lookup advances baseSeq over older ones. */
inline admit(e) {
	position = (baseSeq[e] > horizonSeq -> baseSeq[e] : horizonSeq);
	checkLog(e, position, logLength);
	isCurrent = isCurrent && !isSpeculative[e];
#ifndef IGNORE_HORIZON
	isCurrent = isCurrent && baseSeq[e] >= horizonSeq;
#endif
	isCurrent = isCurrent || scope[e] == EMPTY;
	checkBlocked(e, queueLength);
	if
	:: isCurrent && !isBlocked -> provenHistory[e] = pushHistory[e]; propose(e); reorderedSeq = logLength
	:: else ->
		revision++; state[e] = QUEUED; queue[queueLength] = e; queueLength++;
		isValid[e] = scope[e] == EMPTY; minRevision[e] = revision; setMinSeq(e)
	fi
}

inline receiveReplay(e) {
	if
	:: state[e] == QUEUED || state[e] == WAITING ->
		if
		:: sentVersion[e] != version[e] ->
#ifndef IGNORE_WIDENING
			if
			:: state[e] == QUEUED && unite(scope[e], scopeOf(sentVersion[e])) != scope[e] -> dequeue(e)
			:: else
			fi;
#endif
			version[e] = sentVersion[e]; isSpeculative[e] = 1; pushHistory[e] = 0;
			scope[e] = unite(scope[e], scopeOf(version[e]));
			if
			:: state[e] == QUEUED -> revision++; invalidateDependents(e)
			:: else
			fi
		:: else
		fi;
#ifdef IGNORE_REVISION
		isCurrent = replaySeq[e] >= minSeq[e];
#else
		isCurrent = replaySeq[e] >= minSeq[e] && replayRevision[e] >= minRevision[e];
#endif
		if
		:: state[e] == QUEUED && isCurrent -> isValid[e] = 1; provenHistory[e] = replayHistory[e]
		:: else
		fi
	:: else
	fi;
	hasReplay[e] = 0; replayHistory[e] = 0; replayRevision[e] = 0; replaySeq[e] = 0
}

inline finishPush(e) {
	baseSeq[e] = head; state[e] = PUSHED;
	pushHistory[e] = replayHistory[e]; replayHistory[e] = 0; replayRevision[e] = 0; replaySeq[e] = 0
}

inline push(e) {
	readState(e, queueLength);
	isSpeculative[e] = 0;
#ifndef IGNORE_SPECULATION
	for (i : 0 .. queueLength - 1) {
		isSpeculative[e] = isSpeculative[e] || (queue[i] != e && !(version[queue[i]] & DROPPED) && dependsOn(original[e], scopeOf(version[queue[i]])))
	}
#endif
	version[e] = original[e]; sentVersion[e] = original[e]; scope[e] = original[e];
	finishPush(e)
}

inline chooseVersion(e) {
	if
	:: skip
	:: changeCount < CHANGE_LIMIT ->
		changeCount++;
		if
		:: sentVersion[e] = original[e] + DROPPED
		:: sentVersion[e] = REPLACED + WHOLE
		:: sentVersion[e] = REPLACED + KEY_B
		:: sentVersion[e] = REPLACED + EMPTY
		fi
	fi
}

proctype device(byte e) {
end:
	do
	:: d_step { state[e] == UNSENT -> push(e) }
	:: d_step { state[e] == PUSHED && baseSeq[e] < horizonSeq -> checkLog(e, baseSeq[e], head); baseSeq[e] = (isCurrent -> head : baseSeq[e]) }
	:: d_step { state[e] == PUSHED -> state[e] = WAITING; admit(e) }
	/* The answer to a probe, or to an offer for the former position, may still be in flight. */
	:: d_step { state[e] == WAITING && (PROBES || !hasReplay[e]) -> admit(e) }
	/* The answer to an offer or, outside the queue, to a probe. */
	:: atomic {
		(state[e] == QUEUED || (PROBES && state[e] == WAITING)) && !isValid[e] && !hasReplay[e] && head >= minSeq[e] ->
		d_step { readState(e, queueLength); hasReplay[e] = 1 }
		chooseVersion(e)
	}
	/* The answer to a log offer, which acts like a push on a later base. To bound the search, it excludes a leader change. */
	:: atomic {
		!RECONNECT && (state[e] == PUSHED || state[e] == WAITING) && !hasReplay[e] && failoverCount == 0 ->
		failoverCount++; chooseVersion(e);
		d_step {
#ifdef IGNORE_LOG_ONLY
			readState(e, queueLength);
#else
			readState(e, 0);
#endif
			version[e] = sentVersion[e]; scope[e] = unite(scope[e], scopeOf(version[e])); isSpeculative[e] = 0;
			finishPush(e)
		}
	}
	:: d_step { hasReplay[e] -> receiveReplay(e) }
	/* A push on a new connection adopts the queued event if its version is the same. */
	:: d_step {
		RECONNECT && state[e] == QUEUED && failoverCount == 0 ->
		failoverCount++; hasReplay[e] = 0; adoptedScope = scope[e];
		if
#ifndef IGNORE_ADOPTED_VERSION
		:: version[e] != original[e] -> dequeue(e); push(e)
#endif
		:: else -> push(e); state[e] = QUEUED; scope[e] = adoptedScope
		fi
	}
	/* An eviction after a timeout, or a demotion after an eviction ahead. */
	:: d_step {
		state[e] == QUEUED && !isValid[e] && evictionCount == 0 ->
		evictionCount++; dequeue(e)
	}
	:: d_step {
		state[e] == QUEUED && isValid[e] && canPass(e) ->
		findPosition(e); checkBlocked(e, position);
		propose(e);
		reorderedSeq = (hasPassed -> logLength : reorderedSeq)
	}
	/* The retry of an event that survived a leader change. */
	:: d_step {
		isRetry[e] -> isRetry[e] = 0;
#ifdef IGNORE_DUPLICATES
		admit(e)
#endif
	}
	od
}

init {
	byte e;
	atomic {
		/* The devices are symmetric, so their scopes are in ascending order. */
		for (e : 0 .. N - 1) {
			original[e] = (e == 0 -> 0 : original[e - 1]);
			do
			:: original[e] < EMPTY -> original[e]++
			:: break
			od;
			run device(e)
		}
		e = 0
	}
	do
	:: d_step { head < logLength -> state[log[head]] = CONFIRMED; wasQueued[log[head]] = 0; removeFromQueue(log[head]); head++ }
	/* The memory limit makes the leader forget scopes, also after a lookup. */
	:: d_step { horizonSeq < logLength && (state[0] == PUSHED || state[1] == PUSHED || state[2] == PUSHED) -> horizonSeq = logLength }
	/* A leader change keeps any prefix of the proposals and loses the soft state. */
	:: atomic {
		!PROBES && !RECONNECT && failoverCount == 0 && head < N -> failoverCount++;
		do
		:: head < logLength -> isRetry[log[head]] = 1; state[log[head]] = CONFIRMED; head++
		:: break
		od;
		d_step {
			for (i : 0 .. N - 1) {
				queue[i] = 0; log[i] = (i < head -> log[i] : 0);
				hasReplay[i] = 0; wasQueued[i] = 0; isValid[i] = 0; minRevision[i] = 0; minSeq[i] = 0;
				replayHistory[i] = 0; replayRevision[i] = 0; replaySeq[i] = 0;
				if
				:: state[i] != CONFIRMED ->
					state[i] = UNSENT; provenHistory[i] = 0; pushHistory[i] = 0;
					version[i] = 0; sentVersion[i] = 0; scope[i] = 0; baseSeq[i] = 0; isSpeculative[i] = 0
				:: else
				fi
			}
			logLength = head; horizonSeq = head; queueLength = 0; revision = 0; reorderedSeq = 0
		}
	}
	:: head == N -> break
	od
}
