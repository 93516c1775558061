// Package sequencer decides the order of the events of one store, on its leader.
//
// An event is proposed only when its author has replayed it on top of every
// earlier event in its scope, and at most once for each EventKey. A push that the
// server is ahead of joins the rebase queue, which is published to all devices.
// Its author answers offers by replaying on the log plus the queue, and each
// event is proposed once the events that it depends on were proposed as replayed.
//
// Every change to the queue increments its revision. A queued event records the
// revision of the last change that affects it, and a replay validates the event
// only if it saw that revision. All state here is soft.
//
// The package does no I/O and reads no clock: input that depends on the stored log
// waits for Effects.Lookup. A Sequencer is not safe for concurrent use.
//
// # The queue
//
// Queued events are tentative: only replays see them. All authors answer their offers at the same time, and an
// unchanged result is a few bytes.
//
//   - An event may pass events of other devices if neither depends on the other, and no queued event depends on
//     both (passing.go). One without an unseen dependency passes all queued events but those that would depend on it.
//   - If an author changes its event or is evicted, the dependent events behind it get new offers. A device that
//     answers late is evicted only while another waits for it, and enters again later.
//   - Only a window of the queue gets offers, so a store commits at most one window in each round. Beyond it, a
//     device's pushes merge into one entry. The window extends with the rate of commits (extension.go), and
//     shrinks with the congestion between nodes (congestion.go).
//   - A slow link waits outside the queue, unless nobody else has queued in its scope (slow.go). A backlog
//     alternates between fast and slow links, and a long one stays on the devices (backlog.go).
//   - A device far behind the head gets a plain rejection and pulls first. If its latest conflict is far before the
//     head, it pulls only up to that conflict.
//   - An HTTP client can wait for a turn, which is the exclusive use of its push's scope (turn.go). Slow turns are
//     followed by pauses (turnshare.go), which shrink if a writer would wait too long (turnwait.go).
//   - After a leader change, devices push again. After a quick reconnect to the same leader, unchanged events keep
//     their positions (adoption.go).
//
// spec/queue.pml models these rules, and bench/contention compares settings.
//
// # Progress
//
// Only a change ahead of a queued item invalidates it: a replacement, a removal, the push of a turn or the proposal of a lazy
// item. Nothing but a repeated turn enters ahead of it. So once it is first in its scope, one answer commits it.
//
//   - The queue ahead is short in round trips. Unchanged replays take one together. Entries that each take their own, as in
//     a cascade of replacements (window.go) or with topics (filtered.go), wait outside the queue and merge (serial.go).
//   - Chains wait in the order of their tickets. A chain keeps its ticket until its entry commits, through evictions,
//     demotions, cascades and reconnects (waiting.go). A request for a turn keeps its age and position too (turnage.go).
//   - A slow chain's timeout grows with its wait until it covers its answer, and its demotions are bounded (slow.go).
//     The leader measures that answer without delaying it: costly offers do not overlap (offer.go). A chain that is too
//     long for any timeout is restarted, and the next one is short.
//   - A replay that fails on an outdated item ahead is a partial answer, and no timeout (replay.go).
//
// progress_test.go checks the resulting bound on a writer's wait with random apps.
//
// # Lazy publication
//
// A device's events commit in order, so one conflict queues all its later events. With conflict keys, most of those
// need no replay. They hold their positions without being published (lazy.go), so the cost of a replay follows the
// conflicts and not the store's rate.
//
//   - Before an event is published, so are the lazy ones that share a key with it. Every key's events thus appear
//     in order, and a replay with one key need not wait for their commit.
//   - An event with several keys or the whole store, which depends on a lazy event and on another device, is
//     replayed again once the lazy one is in the log. Nothing becomes lazy while such an event is queued.
//   - If its author changes a lazy event, or an earlier one with one of its keys, it enters the queue again with
//     the rest of its chain. So does any event whose replacement has a wider scope.
//
// # Lookups
//
// A store has one lookup at a time, which holds all queries that arrived during the last. Only the chain or request
// that needs the answer waits.
//
//   - An event ID needs one for the first push of its prefix, for a retry, and if it has no counter.
//   - A base needs one if it precedes the conflict keys in memory: after a leader change, idleness, an import or
//     many other keys. A lookup that newer keys have displaced is repeated once, and then watches its own keys
//     (keywatch.go). One that keeps failing counts as a conflict.
package sequencer
