/*
 * A filtered device against writers that see everything. See topics.md.
 *
 * The state of a key is the number of its events in the log. The device commits events with
 * one key each, changes its subscription at any time, and never sees the queue. The assertion
 * is P6: its event commits only if its replay has seen every earlier event with that key.
 * Each IGNORE_ macro removes one rule, and must make the assertion fail.
 */
#define KEY_COUNT 2
#define LOG_LIMIT 4
#define QUEUE_LIMIT 2
#define SWITCH_LIMIT 2
#define UNKNOWN 255
#define follows(subscription, key) (((subscription) >> (key)) & 1)

byte log[LOG_LIMIT];
byte head;

/* The other writers' queued events, by key. aheadCount of them precede the device's event. */
byte queuedCount[KEY_COUNT], aheadCount;

/* The device. A subscription is a mask of keys. */
byte subscription = 1, cursor, view[KEY_COUNT], switchCount;

/* Its pushed event, which outlives a switch like a message in transit. */
mtype = { absent, pushed, queued };
mtype state = absent;
byte eventKey, baseSeq, seenCount, minSeq;
bool isValid, hasOffer;

byte index, count;

inline countEvents(key, startSeq, endSeq) {
	count = 0;
	index = startSeq;
	do
	:: index < endSeq -> count = count + (log[index] == key); index++
	:: else -> break
	od;
	index = 0
}

inline appendEvent(key) {
	log[head] = key;
	head++
}

inline commitDeviceEvent() {
	countEvents(eventKey, 0, head);
	assert(count == seenCount);
	appendEvent(eventKey);
	state = absent;
	isValid = false;
	hasOffer = false;
	count = 0
}

/* An event may not pass the device's if they share a key. */
#ifdef IGNORE_POSITION
#define canCommitQueued(key) (queuedCount[key] > 0)
#else
#define canCommitQueued(key) (queuedCount[key] > 0 && (state != queued || key != eventKey || aheadCount > 0))
#endif

inline commitQueuedEvent(key) {
	queuedCount[key]--;
	if
	:: state == queued && key == eventKey && aheadCount > 0 -> aheadCount--
	:: else
	fi;
	appendEvent(key)
}

#ifdef IGNORE_SCOPE
#define canWrite(key) true
#else
#define canWrite(key) follows(subscription, key)
#endif

inline pushEvent(key) {
	state = pushed;
	eventKey = key;
	baseSeq = cursor;
	seenCount = view[key]
}

inline rebuildKey(key, target) {
	countEvents(key, 0, cursor);
#ifdef IGNORE_BACKFILL
	count = view[key];
#endif
	view[key] = (follows(target, key) -> count : 0);
	count = 0
}

inline switchSubscription(target) {
	switchCount++;
	rebuildKey(0, target);
	rebuildKey(1, target);
	subscription = target;
	/* The new connection gets no offer of the old one. */
	hasOffer = false
}

active proctype explore() {
end:
	do
	/* Other writers */
	:: atomic { queuedCount[0] + queuedCount[1] < QUEUE_LIMIT -> if :: queuedCount[0]++ :: queuedCount[1]++ fi }
	:: atomic { head < LOG_LIMIT && canCommitQueued(0) -> commitQueuedEvent(0) }
	:: atomic { head < LOG_LIMIT && canCommitQueued(1) -> commitQueuedEvent(1) }

	/* The device */
	:: atomic { cursor < head -> view[log[cursor]] = view[log[cursor]] + follows(subscription, log[cursor]); cursor++ }
	:: atomic { state == absent && canWrite(0) -> pushEvent(0) }
	:: atomic { state == absent && canWrite(1) -> pushEvent(1) }
	:: atomic { switchCount < SWITCH_LIMIT -> if :: switchSubscription(1) :: switchSubscription(2) :: switchSubscription(3) fi }
	:: atomic { hasOffer && canWrite(eventKey) ->
		hasOffer = false;
		seenCount = view[eventKey];
#ifdef IGNORE_REPLAY_BASE
		isValid = true
#else
		isValid = cursor >= minSeq
#endif
	}

	/* The leader */
	:: atomic { state == pushed && head < LOG_LIMIT ->
		countEvents(eventKey, baseSeq, head);
		if
		:: count == 0 && queuedCount[eventKey] == 0 -> commitDeviceEvent()
		:: else -> state = queued; aheadCount = queuedCount[eventKey]; minSeq = UNKNOWN; count = 0
		fi
	}
#ifdef IGNORE_QUEUED_DEPENDENCIES
	:: atomic { state == queued && minSeq == UNKNOWN -> minSeq = head }
#else
	:: atomic { state == queued && minSeq == UNKNOWN && aheadCount == 0 -> minSeq = head }
#endif
	:: atomic { state == queued && minSeq != UNKNOWN && !isValid && !hasOffer -> hasOffer = true }
	:: atomic { state == queued && isValid && aheadCount == 0 && head < LOG_LIMIT -> commitDeviceEvent() }
	/* An eviction or a leader change */
	:: atomic { state == queued -> state = absent; isValid = false; hasOffer = false; aheadCount = 0 }
	od
}
