/*
 * A chain of internal/core/sequencer outside the queue: one device with three events and a
 * cursor that lags, another author, restarts, lost checkpoints, duplicates and log offers.
 * queue.pml has the queue.
 *
 * Asserted: an event or tombstone is proposed only on exactly the events in its scope that
 * its replay saw, in that order (P6), and at most once (P3). The device may push any number
 * of events beyond its cursor, which is all that an acknowledgement permits.
 *
 * Each IGNORE_ macro removes one rule, and the check must then fail.
 */
#include "history.pml"
#define N 3
#define FOREIGN N
#define FOREIGN_LIMIT 1
#define RESTART_LIMIT 1
#ifndef CHANGE_LIMIT
#define CHANGE_LIMIT 1
#endif
#define authorOf(entry) (entry / 16 - 1)

/* The leader. Its chain holds the unproposed events from firstIndex to before nextIndex. */
byte log[N + FOREIGN_LIMIT], logLength, firstIndex, lastOwnSeq;
bit isOwn[N + FOREIGN_LIMIT], isEnded;
byte version[N], scope[N], baseSeq[N];

/* The device. Its chain began with event startIndex. */
byte original[N], cursor, startIndex, nextIndex;
int seenHistory[N];

byte changeCount, foreignCount, restartCount, event;
hidden byte i, j, seq, conflictSeq;
hidden int history, actual, expected, rest, weight;

/* Sets seq to the position of e in the log, from 1, or to 0. */
inline findSeq(e) {
	seq = 0;
	for (j : 0 .. logLength - 1) { seq = (authorOf(log[j]) == e -> j + 1 : seq) }
}

inline replay(e) {
	d_step {
		history = 0;
		for (i : 0 .. cursor - 1) { history = history * BASE + log[i] }
		for (i : startIndex .. e - 1) {
			findSeq(i);
			history = (seq == 0 || seq > cursor -> history * BASE + element(i, version[i]) : history)
		}
		seenHistory[e] = history; baseSeq[e] = cursor; version[e] = original[e]
	}
	if
	:: skip
	:: changeCount < CHANGE_LIMIT ->
		changeCount++;
		if
		:: version[e] = original[e] + DROPPED
		:: version[e] = REPLACED + KEY_A
		:: version[e] = REPLACED + EMPTY
		fi
	fi;
	scope[e] = unite(scope[e], scopeOf(version[e]))
}

inline findConflict(e) {
	conflictSeq = 0;
	for (i : baseSeq[e] .. logLength - 1) {
		if
		:: (log[i] & DROPPED) || !dependsOn(scope[e], scopeOf(log[i]))
#ifdef IGNORE_HIDDEN_WRITES
		:: else -> conflictSeq = (isOwn[i] -> 0 : i + 1)
#else
		:: else -> conflictSeq = (isOwn[i] -> conflictSeq : i + 1)
#endif
		fi
	}
}

inline propose(e) {
	history = 0;
	for (i : 0 .. logLength - 1) { assert(authorOf(log[i]) != e); history = history * BASE + log[i] }
	keepDependencies(history, actual, e);
	keepDependencies(seenHistory[e], expected, e);
	assert(actual == expected);
	log[logLength] = element(e, version[e]); isOwn[logLength] = 1; logLength++;
	lastOwnSeq = (version[e] & DROPPED -> lastOwnSeq : logLength);
	seenHistory[e] = 0; baseSeq[e] = 0; firstIndex++
}

inline resolveDuplicate(e) {
	findSeq(e);
	if
	:: seq == 0
	:: else ->
		isEnded = firstIndex < e || (!(log[seq - 1] & DROPPED) && (seq <= lastOwnSeq || seq <= baseSeq[e]));
#ifndef IGNORE_CONTENT
		isEnded = isEnded || log[seq - 1] != element(e, version[e]);
#endif
		lastOwnSeq = (log[seq - 1] & DROPPED -> lastOwnSeq : seq);
		isOwn[seq - 1] = 1; seenHistory[e] = 0; firstIndex++
	fi
}

init {
	atomic {
		for (event : 0 .. N - 1) {
			do
			:: original[event] < EMPTY -> original[event]++
			:: break
			od
		}
	}
end:
	do
	:: d_step { cursor < logLength -> cursor++ }
	:: atomic {
		foreignCount < FOREIGN_LIMIT -> foreignCount++;
		if
		:: log[logLength] = element(FOREIGN, WHOLE)
		:: log[logLength] = element(FOREIGN, KEY_A)
		fi;
		logLength++
	}
	:: atomic {
		!isEnded && nextIndex < N ->
		scope[nextIndex] = original[nextIndex]; replay(nextIndex);
		d_step { resolveDuplicate(nextIndex); nextIndex++ }
	}
	:: d_step {
		!isEnded && firstIndex < nextIndex -> findConflict(firstIndex);
		if
		:: conflictSeq == 0 -> propose(firstIndex)
		:: else
		fi
	}
	/* The answer to a log offer. Safety does not depend on its min_seq. */
	:: atomic {
		!isEnded && firstIndex < nextIndex ->
		for (event : firstIndex .. nextIndex - 1) {
			replay(event);
#ifdef IGNORE_REPLAY_BASE
			baseSeq[event] = logLength
#endif
		}
		event = N
	}
	/* A new chain. A crash or a clone may move the cursor back. */
	:: atomic {
		restartCount < RESTART_LIMIT -> restartCount++;
		do
		:: cursor > 0 -> cursor--
		:: break
		od;
		d_step {
			startIndex = 0;
			for (i : 0 .. logLength - 1) {
				isOwn[i] = 0;
				startIndex = (i < cursor && authorOf(log[i]) != FOREIGN -> authorOf(log[i]) + 1 : startIndex)
			}
			for (i : 0 .. N - 1) { version[i] = 0; scope[i] = 0; baseSeq[i] = 0; seenHistory[i] = 0 }
			firstIndex = startIndex; nextIndex = startIndex; lastOwnSeq = 0; isEnded = 0
		}
	}
	od
}
