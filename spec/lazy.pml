/*
 * Lazy publication in internal/core/sequencer: four events in two or three chains, with no
 * key, one, two or the whole store as their scopes, and one replacement or eviction.
 * A replay takes no time here; queue.pml has the revisions that detect a late one.
 *
 * Asserted: an event is proposed only on exactly the events in its scope that a replay
 * with this result saw, in that order (P6). The absence of invalid end states shows that
 * every event gets an outcome (P7).
 *
 * Each IGNORE_ macro removes one rule, and the check must then fail.
 */
#define N 4
/* Bit e is set if event e starts a chain. */
#ifndef CHAIN_STARTS
#define CHAIN_STARTS 13
#endif
#define startsChain(e) ((CHAIN_STARTS >> (e)) & 1)
#define chainOf(e) (startsChain(e) -> e : (startsChain(e - 1) -> e - 1 : e - 2))
#define isOwn(a, b) (chainOf(a) == chainOf(b))

/* A scope is a set of two keys, or WHOLE. A version is its scope, plus REPLACED. */
#define WHOLE 7
#define REPLACED 8
#define hasOneKey(s) (s == 1 || s == 2)
#define dependsOn(later, earlier) (later != 0 && (later == WHOLE || (later & earlier) != 0))
#define scope(e) (version[e] & WHOLE)
/* A history is a list of events, each with whether it was replaced, in base 16. */
#define element(e) (e + 1 + (version[e] & REPLACED))

mtype = { WAITING, QUEUED, PROPOSED, CONFIRMED };
mtype state[N] = WAITING;
byte original[N], version[N], minSeq[N];
bit isValid[N], isIndependent[N], isLazy[N], isPublished[N];
/* Both lists hold their events until they are confirmed. The devices see only the second. */
byte queue[N], queueLength, published[N], publishedLength;
byte log[N], logLength, head, reorderedSeq;
bit changeCount;
short provenHistory[N];

hidden byte i, j, k, other, next, keys, changedScope;
hidden byte isBehind, wasLazy, hasWholeStore;
hidden int history, actual, expected, rest, weight, seenHistory[N];

inline keepDependencies(source, result, e) {
	rest = source; result = 0; weight = 1;
	do
	:: rest == 0 -> break
	:: else ->
		if
		:: dependsOn(scope(e), (rest & REPLACED -> scope((rest & 7) - 1) : original[(rest & 7) - 1])) -> result = result + (rest & 15) * weight; weight = weight * 16
		:: else
		fi;
		rest = rest / 16
	od
}

#define removeEvent(list, length, e) \
	k = 0; \
	for (j : 0 .. length - 1) { list[k] = list[j]; k = k + (list[j] != e) }; \
	for (j : k .. length - 1) { list[j] = 0 }; \
	length = k

inline forget(e) {
	removeEvent(queue, queueLength, e); removeEvent(published, publishedLength, e);
	isValid[e] = 0; isIndependent[e] = 0; isLazy[e] = 0; isPublished[e] = 0; minSeq[e] = 0; provenHistory[e] = 0
}

/* Every event passes through the queue here. queue.pml has those that do not. */
#define isWhole(index) (index < queueLength && scope(queue[index]) == WHOLE)
#ifdef IGNORE_WHOLE_STORE_SEQ
#define findMinSeq(e) (hasOneKey(scope(e)) -> 0 : reorderedSeq)
#else
#define findMinSeq(e) (hasOneKey(scope(e)) && !(isWhole(0) || isWhole(1) || isWhole(2) || isWhole(3)) -> 0 : reorderedSeq)
#endif

inline invalidate(e) {
	assert(!isLazy[e]);
	isValid[e] = 0; minSeq[e] = findMinSeq(e); provenHistory[e] = 0
}

inline invalidateForeignDependents(e) {
	isBehind = 0;
	for (j : 0 .. queueLength - 1) {
		other = queue[j];
		if
		:: isBehind && state[other] == QUEUED && !isOwn(other, e) && dependsOn(scope(other), scope(e)) -> invalidate(other)
		:: else
		fi;
		isBehind = isBehind || other == e
	}
}

/* Moves e and the rest of its chain out of the queue. */
inline dequeue(e) {
	for (next : e .. N - 1) {
		if
		:: isOwn(next, e) && state[next] == QUEUED -> invalidateForeignDependents(next); forget(next); state[next] = WAITING
		:: else
		fi
	}
}

inline publish(e) { isPublished[e] = 1; published[publishedLength] = e; publishedLength++ }

inline publishDependencies(e) {
	keys = (scope(e) == WHOLE -> 0 : scope(e));
#ifndef IGNORE_INDIRECT_DEPENDENCIES
	for (i : 0 .. queueLength - 1) { keys = (!isPublished[queue[i]] && (scope(queue[i]) & keys) -> keys | scope(queue[i]) : keys) }
#endif
#ifndef IGNORE_DEPENDENCIES
	for (i : 0 .. queueLength - 1) {
		if
		:: !isPublished[queue[i]] && (scope(queue[i]) & keys) -> publish(queue[i])
		:: else
		fi
	}
#endif
}

/* isCurrent means that the push of e saw the confirmed log. With mayBeLazy, the leader has room for a lazy item. */
inline enqueue(e, isCurrent, mayBeLazy) {
	isIndependent[e] = 1; isValid[e] = isCurrent || scope(e) == 0; history = 0;
	for (i : 0 .. logLength - 1) { history = history * 16 + element(log[i]) }
	for (i : 0 .. queueLength - 1) {
		other = queue[i];
		isIndependent[e] = isIndependent[e] && (state[other] != QUEUED || isOwn(other, e) || !dependsOn(scope(e), scope(other)));
		isValid[e] = isValid[e] && (isOwn(other, e) || !dependsOn(scope(e), scope(other)));
		history = (state[other] == QUEUED && isOwn(other, e) -> history * 16 + element(other) : history)
	}
	keepDependencies(history, expected, e);
	provenHistory[e] = (isValid[e] -> expected : 0);
	isLazy[e] = mayBeLazy && isValid[e] && scope(e) != WHOLE;
	if
	:: !isLazy[e] -> publishDependencies(e); publish(e); minSeq[e] = (isValid[e] && scope(e) == 0 -> 0 : findMinSeq(e))
	:: else
	fi;
	state[e] = QUEUED; queue[queueLength] = e; queueLength++
}

/* The device applies its unconfirmed events from next through last. */
inline applyChain(e, last) {
	do
	:: next <= last ->
		seenHistory[next] = history;
		history = (isOwn(next, e) && state[next] != CONFIRMED -> history * 16 + element(next) : history);
		next++
	:: else -> break
	od
}

inline readPublishedState(e) {
	history = 0; next = 0;
	for (i : 0 .. head - 1) { history = history * 16 + element(log[i]) }
	for (i : 0 .. publishedLength - 1) {
		if
		:: isOwn(published[i], e) -> applyChain(e, published[i])
		:: else -> history = history * 16 + element(published[i])
		fi
	}
	applyChain(e, N - 1)
}

inline dequeueLazy(e) {
#ifndef IGNORE_LAZY_CHANGE
	if
	:: isLazy[e] && scope(e) != 0 -> dequeue(e)
	:: else
	fi;
#endif
	skip
}

/* A replay of the chain from e, which adds addedScope to the event replaced, unless that is N. */
inline replay(e, replaced, addedScope) {
	if
	:: replaced < N ->
		changeCount++; changedScope = scope(replaced) | addedScope;
#ifndef IGNORE_WIDENING
		if
		:: changedScope != scope(replaced) -> dequeue(replaced)
		:: else
		fi;
#endif
		version[replaced] = REPLACED + changedScope;
		for (i : replaced .. N - 1) {
			if
			:: isOwn(i, e) && state[i] == QUEUED && dependsOn(scope(i), changedScope) -> dequeueLazy(i); isValid[i] = isLazy[i]
			:: else
			fi
		}
		invalidateForeignDependents(replaced)
	:: else
	fi;
	readPublishedState(e);
	for (i : e .. N - 1) {
		if
		:: isOwn(i, e) && state[i] == QUEUED && !isLazy[i] && scope(i) != 0 && head >= minSeq[i] ->
			isValid[i] = 1; keepDependencies(seenHistory[i], expected, i); provenHistory[i] = expected
		:: else
		fi
	}
	skip
}

inline propose(e) {
	history = 0;
	for (i : 0 .. logLength - 1) { history = history * 16 + element(log[i]) }
	keepDependencies(history, actual, e);
	assert(actual == provenHistory[e]);
	log[logLength] = e; logLength++; state[e] = PROPOSED; provenHistory[e] = 0; minSeq[e] = 0;

	wasLazy = 0; hasWholeStore = 0; isBehind = 0;
#ifndef IGNORE_LAZY_ORDER
	wasLazy = isLazy[e];
#endif
	for (i : 0 .. queueLength - 1) {
		other = queue[i];
		isBehind = isBehind || other == e;
		reorderedSeq = (wasLazy || (!isBehind && state[other] == QUEUED) -> logLength : reorderedSeq);
		if
		:: wasLazy && isBehind && state[other] == QUEUED && !isIndependent[other] && dependsOn(scope(other), scope(e)) &&
			(!hasOneKey(scope(other)) || hasWholeStore) -> invalidate(other)
		:: else
		fi;
#ifndef IGNORE_WHOLE_STORE_ORDER
		hasWholeStore = hasWholeStore || (state[other] == QUEUED && scope(other) == WHOLE)
#endif
	}
	skip
}

/* A seq that the head has reached is reset, which merges equivalent states. */
inline confirm(e) {
	head++; forget(e); state[e] = CONFIRMED;
	for (i : 0 .. N - 1) { minSeq[i] = (minSeq[i] > head -> minSeq[i] : 0) }
	reorderedSeq = (reorderedSeq > head -> reorderedSeq : 0)
}

/* The event at index is behind e, and was replayed on the order of other and e. */
#define isAhead(index, e) (queue[0] == e || (index > 1 && queue[1] == e) || (index > 2 && queue[2] == e))
#define needsOrder(index, other, e) (index < queueLength && isAhead(index, e) && !isIndependent[queue[index]] && !hasOneKey(scope(queue[index])) && \
	dependsOn(scope(queue[index]), scope(other)) && dependsOn(scope(queue[index]), scope(e)))
#ifdef IGNORE_PASSING
#define keepsOrder(other, e) false
#else
#define keepsOrder(other, e) (!isLazy[other] && !isLazy[e] && (needsOrder(2, other, e) || needsOrder(3, other, e)))
#endif
#define blocks(other, e) (state[other] == QUEUED && (isOwn(other, e) || scope(other) == WHOLE || dependsOn(scope(e), scope(other)) || keepsOrder(other, e)))
#define canPass(index, e, others) (queue[index] == e || (!blocks(queue[index], e) && others))
#define canEnter(e) (state[e] == WAITING && (startsChain(e) || state[e - 1] != WAITING))
#define hasOffer(e) (state[e] == QUEUED && !isValid[e] && head >= minSeq[e])
#define canReplace(e, offset) (hasOffer(e) && changeCount == 0 && e + offset < N && isOwn((e + offset), e))
#define replacements(e, offset) \
	:: d_step { canReplace(e, offset) -> replay(e, (e + offset), 0) } \
	:: d_step { canReplace(e, offset) -> replay(e, (e + offset), 1) } \
	:: d_step { canReplace(e, offset) -> replay(e, (e + offset), WHOLE) }

proctype event(byte e) {
	do
	:: d_step { canEnter(e) -> enqueue(e, 0, 0) }
	:: d_step { canEnter(e) -> enqueue(e, 1, 0) }
	:: d_step { canEnter(e) -> enqueue(e, 1, 1) }
	:: d_step { hasOffer(e) -> replay(e, (e + N), 0) }
	replacements(e, 0)
	replacements(e, 1)
	:: d_step { state[e] == QUEUED && !isValid[e] && changeCount == 0 -> changeCount++; dequeue(e); skip }
	:: d_step { state[e] == QUEUED && isValid[e] && canPass(0, e, canPass(1, e, canPass(2, e, 1))) -> propose(e) }
	:: d_step { head < logLength && log[head] == e -> confirm(e) }; break
	od
}

#define isUsed(s) ((e > 0 && version[0] == s) || (e > 1 && version[1] == s) || (e > 2 && version[2] == s))
/* Only the scopes with one key may repeat, unless ALL_SCOPES is set, which needs 2 GB. */
#ifdef ALL_SCOPES
#define isAvailable(s) true
#else
#define isAvailable(s) !isUsed(s)
#endif

init {
	byte e;
	atomic {
		for (e : 0 .. N - 1) {
			if
			:: isAvailable(0) -> version[e] = 0
			:: version[e] = 1
			/* The keys are symmetric. */
			:: isUsed(1) -> version[e] = 2
			:: isAvailable(3) -> version[e] = 3
			:: isAvailable(WHOLE) -> version[e] = WHOLE
			fi;
			original[e] = version[e]; run event(e)
		}
	}
}
