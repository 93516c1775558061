package sequencer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup/lookuptest"
)

var (
	firstInterleavingSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomInterleavingsKeepPromises")
	interleavingSeedCount = flag.Uint64("seed-count", 4000, "number of seeds of TestRandomInterleavingsKeepPromises")
)

// The type of an event selects what its rebase function does.
var interleavingEventTypes = []string{"keep", "keep", "keep", "replace", "drop", "rescope"}

// TestRandomInterleavingsKeepPromises checks P6 and P7 with a few real devices and events, whose
// messages are delivered in any order. The simulator's busier queues replay so often that they hide a missing replay.
func TestRandomInterleavingsKeepPromises(t *testing.T) {
	config := DefaultConfig()
	for offset := range *interleavingSeedCount {
		newInterleaving(t, *firstInterleavingSeed+offset, config).runSteps()
	}
	require.NotZero(t, config.Counters.LatePublicationCount)
	require.NotZero(t, config.Counters.AdoptionCount)
	require.NotZero(t, config.Counters.EvictionCount)
}

// TestDecisionsSeeEveryFieldAsTheLogHasIt repeats the interleavings with a reducer that hashes all that it is given.
func TestDecisionsSeeEveryFieldAsTheLogHasIt(t *testing.T) {
	for offset := range *interleavingSeedCount {
		r := newInterleaving(t, *firstInterleavingSeed+offset, DefaultConfig())
		r.hashesFields = true
		r.runSteps()
	}
}

// TestReducerMayNeedItsAuthorsEarlierEvents uses a reducer that fails without them, although
// they may have other keys and so be lazy. Every event must still be confirmed.
func TestReducerMayNeedItsAuthorsEarlierEvents(t *testing.T) {
	config, missingCount := DefaultConfig(), 0
	for offset := range (*interleavingSeedCount + 7) / 8 {
		r := newInterleaving(t, *firstInterleavingSeed+offset, config)
		r.predecessorIDs, r.maxID = map[string]string{}, 2*r.maxID
		r.runSteps()
		missingCount += r.missingPredecessorCount
	}
	require.NotZero(t, missingCount)
}

// TestFilteredDevicesKeepPromises mixes devices that see the queue with ones that never do.
func TestFilteredDevicesKeepPromises(t *testing.T) {
	queuedCount := 0
	for offset := range *interleavingSeedCount {
		r := newInterleaving(t, *firstInterleavingSeed+offset, DefaultConfig())
		for _, d := range r.devices[:1+r.random.IntN(len(r.devices))] {
			d.isFiltered = true
			r.reconnectDevice(d)
		}
		r.changesSubscriptions = offset%2 == 0
		r.runSteps()
		queuedCount += r.filteredOfferCount
	}
	require.NotZero(t, queuedCount)
}

// TestRepeatedTurnsKeepPromises lets requests for turns time out and return to their earlier positions.
func TestRepeatedTurnsKeepPromises(t *testing.T) {
	config := DefaultConfig()
	for offset := range (*interleavingSeedCount + 3) / 4 {
		r := newInterleaving(t, *firstInterleavingSeed+offset, config)
		r.repeatsRequests, r.maxID = true, 2*r.maxID
		r.runSteps()
	}
	require.NotZero(t, config.Counters.TurnCount)
}

type interleaving struct {
	t           *testing.T
	seed        uint64
	random      *rand.Rand
	now         time.Time
	sequencer   *Sequencer
	log         lookuptest.Log
	outstanding []eventlog.Commit
	blocks      []eventlog.Block
	devices     []*interleavedDevice
	scopes      []eventlog.Scope
	// Connections and events share the IDs. Devices commit until maxID.
	lastID, maxID uint64
	turn          string
	// proposed and confirmed hold the results of appendToHistory for the log.
	proposed, confirmed []byte
	// predecessorIDs, if not nil, maps the ID of each event to that of its author's previous one, which the reducer needs.
	predecessorIDs          map[string]string
	missingPredecessorCount int
	filteredOfferCount      int
	changesSubscriptions    bool // at each reconnect, between topics and the whole store
	proposedSeq             uint64
	hashesFields            bool
	replays                 map[replayProof]bool
	// With repeatsRequests, requested is pushed until it has committed. requestOrigin is zero between two requests.
	repeatsRequests bool
	requested       *eventlog.Event
	requestOrigin   Origin
}

// replayProof says that a replay on history, the records in an event's scope, gave version.
type replayProof struct{ version, history string }

type interleavedDevice struct {
	*syncstate.Machine
	clientID    string
	lastEventID string
	origin      Origin
	isLive      bool
	// isFiltered means that it gets the log and an empty queue. It gets all events, so that it can use every scope.
	isFiltered bool
	sentSeq    uint64
	inbox      []*wire.ServerMessage
	outbox     []*wire.ClientMessage
}

func newInterleaving(t *testing.T, seed uint64, config Config) *interleaving {
	r := &interleaving{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1000, 0), replays: map[replayProof]bool{}}
	if r.random.IntN(4) == 0 {
		config.ChainWindowSize, config.UnpublishedSize, config.MaxProposedSize, config.GenerationKeyCount = 100, 100, 100, 2
		if seed%2 == 0 {
			config.MaxKeyIndexSize = 0
		}
	}
	r.sequencer = New(config, 1, eventlog.StartCursor("store"))
	r.scopes, r.maxID = []eventlog.Scope{{"x"}, {"y"}}, 8+r.random.Uint64N(12)
	for _, scope := range []eventlog.Scope{nil, {}, {"x"}, {"z"}, {"x", "y"}, {"y", "z"}} {
		r.scopes = append(r.scopes, slices.Repeat([]eventlog.Scope{scope}, r.random.IntN(2))...)
	}
	for index := range 2 + r.random.IntN(3) {
		d := &interleavedDevice{clientID: string(rune('a' + index))}
		d.Machine = syncstate.New(syncstate.Config{StoreID: "store", ClientID: d.clientID, Reduce: r.reduceEvent, Rebase: r.rebaseEvent}, syncstate.State{})
		r.devices = append(r.devices, d)
		r.reconnectDevice(d)
	}
	return r
}

func (r *interleaving) runSteps() {
	defer r.sequencer.Close()
	var steps []func(*interleavedDevice)
	addSteps := func(minWeight, maxWeight int, added ...func(*interleavedDevice)) {
		for index := range added {
			steps = append(steps, slices.Repeat(added[index:index+1], minWeight+r.random.IntN(maxWeight-minWeight+1))...)
		}
	}
	addSteps(2, 8, r.downloadMessages, r.uploadMessage)
	addSteps(1, 4, r.commitEvents, r.confirmCommit, r.advanceTime)
	addSteps(0, 1, r.reconnectDevice, r.appendEvent)
	if r.repeatsRequests {
		addSteps(3, 6, r.repeatRequest)
	}
	for range 60 {
		steps[r.random.IntN(len(steps))](r.devices[r.random.IntN(len(r.devices))])
	}
	steps = nil
	addSteps(1, 1, r.advanceTime)
	addSteps(4, 4, r.downloadMessages, r.uploadMessage, r.confirmCommit)
	deadline := r.now.Add(10 * time.Minute)
	for slices.ContainsFunc(r.devices, func(d *interleavedDevice) bool { return d.Status().PendingCount > 0 }) {
		if r.now.After(deadline) {
			r.failSeed("P7: an event has no outcome")
		}
		steps[r.random.IntN(len(steps))](r.devices[r.random.IntN(len(r.devices))])
	}
}

func (r *interleaving) addTrace(format string, arguments ...any) {
	if *interleavingSeedCount == 1 {
		r.t.Logf(format, arguments...)
	}
}

func (r *interleaving) failSeed(message string) {
	r.t.Fatalf("%s; trace it with -first-seed %d -seed-count 1", message, r.seed)
}

// generateEvent stores the index of its scope in the ID, because a replacement may have another one.
func (r *interleaving) generateEvent(clientID, eventType string) eventlog.Event {
	r.lastID++
	index := r.random.IntN(len(r.scopes))
	return eventlog.Event{ClientID: clientID, ID: fmt.Sprint(index, clientID, r.lastID), Type: eventType, Data: []byte("0"), ConflictKeys: r.scopes[index]}
}

// isSeqHashed selects a part of the events, so that the others can depend on a widened one.
func (r *interleaving) isSeqHashed(event *eventlog.Event) bool {
	return r.hashesFields && xxh3.HashString(event.ID)%2 == 0
}

func (r *interleaving) appendToHistory(history []byte, event eventlog.Event) []byte {
	if !r.isSeqHashed(&event) {
		event.Seq = 0
	}
	if r.hashesFields {
		event.Data = fmt.Appendf(nil, "%x", xxh3.HashString(fmt.Sprintf("%#v", event)))
	}
	return slices.Concat(history, eventlog.NewRecord(&event).Bytes)
}

func (r *interleaving) reduceEvent(transaction syncstate.Transaction, event *eventlog.Event) error {
	history, _ := transaction.Get("history")
	if id := r.predecessorIDs[event.ID]; id != "" && !strings.Contains(" "+r.formatHistory(history, nil), " "+id+"=") {
		r.missingPredecessorCount++
		return fmt.Errorf("event %s precedes %s", event.ID, id)
	}
	numbered := *event
	if r.isSeqHashed(event) {
		numbered.Seq = transaction.GetSeq()
	}
	transaction.Set("history", r.appendToHistory(history, numbered))
	return nil
}

func (r *interleaving) formatHistory(history []byte, scope eventlog.Scope) string {
	records, err := eventlog.DecodeRecords(history)
	require.NoError(r.t, err)
	var text strings.Builder
	for _, record := range records {
		if scope.DependsOn(record.ConflictKeys) {
			text.WriteString(record.ID + "=" + string(record.Data) + " ")
		}
	}
	return text.String()
}

func (r *interleaving) buildProof(version *eventlog.Event, history []byte) replayProof {
	return replayProof{string(eventlog.NewRecord(version).Bytes), r.formatHistory(history, r.scopes[version.ID[0]-'0'].Union(version.ConflictKeys))}
}

func (r *interleaving) rebaseEvent(view syncstate.View, event *eventlog.Event) (decision syncstate.Decision) {
	history, _ := view.Get("history")
	version, digest := *event, xxh3.HashString(event.ID+r.formatHistory(history, event.ConflictKeys))
	switch {
	case event.Type == "keep" || digest%2 == 0:
	case event.Type == "drop":
		version.Type, version.Data, decision.IsDropped = "", nil, true
	case event.Type == "rescope":
		version.ConflictKeys = r.scopes[digest/2%uint64(len(r.scopes))]
		fallthrough
	default:
		version.Data, decision.Replacement = fmt.Append(nil, digest%1000), &version
	}
	r.replays[r.buildProof(&version, history)] = true
	return decision
}

func (r *interleaving) commitEvents(d *interleavedDevice) {
	if r.lastID > r.maxID {
		return
	}
	groupID, isAtomic := "", r.random.IntN(5) == 0
	for range 1 + r.random.IntN(3) {
		event := r.generateEvent(d.clientID, interleavingEventTypes[r.random.IntN(len(interleavingEventTypes))])
		if isAtomic && groupID == "" {
			groupID = event.ID
		}
		if r.predecessorIDs != nil {
			r.predecessorIDs[event.ID], d.lastEventID = d.lastEventID, event.ID
		}
		if (isAtomic || r.predecessorIDs != nil) && event.Type == "drop" {
			event.Type = "replace" // A drop would also withdraw events that no replay has dropped.
		}
		r.addTrace("commit %s %s %#v group=%s", event.ID, event.Type, event.ConflictKeys, groupID)
		d.CommitToGroup(event, groupID)
	}
	r.flushDevice(d)
}

// appendEvent pushes over HTTP, with the latest turn.
func (r *interleaving) appendEvent(*interleavedDevice) {
	event := r.generateEvent("h", "keep")
	r.addTrace("append %s %#v", event.ID, event.ConflictKeys)
	r.replays[r.buildProof(&event, r.confirmed)] = true
	request := AppendRequest{Records: eventlog.NewRecord(&event).Bytes, BaseSeq: r.sequencer.log.head.Seq, WaitForTurn: r.random.IntN(2) == 0, Turn: r.turn}
	r.sequencer.Append(r.now, Origin{ID: r.lastID}, request)
	r.flushSequencer()
}

func (r *interleaving) repeatRequest(*interleavedDevice) {
	defer r.flushSequencer()
	if r.requestOrigin != (Origin{}) {
		r.sequencer.Disconnect(r.requestOrigin)
		r.requestOrigin = Origin{}
		return
	}
	if r.requested == nil || strings.Contains(r.formatHistory(r.proposed, nil), r.requested.ID+"=") {
		r.requested = new(r.generateEvent("t", "keep"))
	}
	r.addTrace("request %s %#v", r.requested.ID, r.requested.ConflictKeys)
	r.replays[r.buildProof(r.requested, r.confirmed)], r.requestOrigin = true, Origin{NodeID: 1, ID: r.random.Uint64()}
	r.sequencer.Append(r.now, r.requestOrigin, AppendRequest{Records: eventlog.NewRecord(r.requested).Bytes, BaseSeq: r.sequencer.log.head.Seq, WaitForTurn: true, Turn: r.turn})
}

func (r *interleaving) reconnectDevice(d *interleavedDevice) {
	d.isFiltered = d.isFiltered != r.changesSubscriptions
	r.addTrace("reconnect %s filtered=%t", d.clientID, d.isFiltered)
	if r.lastID%3 > 0 { // Otherwise the leader does not notice the loss.
		r.sequencer.Disconnect(d.origin)
	}
	d.Attach(d.NewHello(""))
	r.lastID++
	d.origin, d.outbox, d.isLive, d.sentSeq = Origin{ID: r.lastID}, nil, false, d.Status().Cursor.Seq
	d.inbox = []*wire.ServerMessage{{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{}}}}
	for isFast := r.random.IntN(4) > 0; isFast && !d.isLive; {
		r.continueCatchUp(d)
	}
}

func (r *interleaving) continueCatchUp(d *interleavedDevice) {
	if index := slices.IndexFunc(r.blocks, func(block eventlog.Block) bool { return block.End.Seq > d.sentSeq }); index >= 0 {
		d.inbox = append(d.inbox, &wire.ServerMessage{Body: &wire.ServerMessage_Block{Block: wire.EncodeBlock(r.blocks[index])}})
		d.sentSeq = r.blocks[index].End.Seq
		return
	}
	r.flushSequencer()
	reset := r.sequencer.Snapshot()
	if d.isFiltered {
		reset.Changes, reset.Revision = nil, 0
	}
	d.inbox, d.isLive = append(d.inbox, r.encodeUpdate(reset)), true
}

func (r *interleaving) sendConfirmedRecords(d *interleavedDevice) {
	for _, block := range r.blocks {
		if block.End.Seq > d.sentSeq {
			changes := []*wire.Change{{Kind: wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, Records: block.Data}}
			d.inbox, d.sentSeq = append(d.inbox, r.encodeUpdate(&wire.Update{Changes: changes, HeadSeq: block.End.Seq, HeadHash: block.End.Hash})), block.End.Seq
		}
	}
}

func (r *interleaving) encodeUpdate(update *wire.Update) *wire.ServerMessage {
	data, err := update.MarshalVT()
	require.NoError(r.t, err)
	return &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{Data: data}}}
}

func (r *interleaving) downloadMessages(d *interleavedDevice) {
	if !d.isLive {
		r.continueCatchUp(d)
	}
	count := min(len(d.inbox), 1+r.random.IntN(8))
	for _, message := range d.inbox[:count] {
		require.NoError(r.t, d.Receive(r.now, message), "seed=%d", r.seed)
	}
	d.inbox = d.inbox[count:]
	r.flushDevice(d)
}

func (r *interleaving) flushDevice(d *interleavedDevice) {
	d.outbox = append(d.outbox, d.Flush(r.now).Messages...)
}

func (r *interleaving) uploadMessage(d *interleavedDevice) {
	if len(d.outbox) > 0 {
		r.addTrace("from %s: %v", d.clientID, d.outbox[0])
		if push := d.outbox[0].GetPush(); push != nil {
			push.IsFiltered = d.isFiltered
		}
		if d.outbox[0].GetTopicsRequest() != nil {
			d.inbox = append(d.inbox, newEmptyTopicLists(r.sequencer))
		}
		r.sequencer.Receive(r.now, d.origin, d.clientID, 0, d.outbox[0])
		d.outbox = d.outbox[1:]
	}
	if r.random.IntN(4) > 0 {
		r.flushSequencer()
	}
}

// newEmptyTopicLists answers a TopicsRequest for a log without topics.
func newEmptyTopicLists(s *Sequencer) *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_TopicLists{TopicLists: &wire.TopicLists{EndSeq: s.log.head.Seq}}}
}

func (r *interleaving) confirmCommit(*interleavedDevice) {
	if len(r.outstanding) == 0 {
		return
	}
	commit := r.outstanding[0]
	r.addTrace("confirm %d", commit.Block.End.Seq)
	require.NoError(r.t, r.log.ApplyCommit(commit))
	records, err := commit.Block.AppendRecords(nil, 0)
	require.NoError(r.t, err)
	for _, record := range records {
		r.confirmed = r.appendToHistory(r.confirmed, record.Event)
	}
	r.outstanding, r.blocks = r.outstanding[1:], append(r.blocks, commit.Block)
	r.sequencer.Confirm()
	r.flushSequencer()
}

func (r *interleaving) advanceTime(*interleavedDevice) {
	r.now = r.now.Add(10 * time.Millisecond << r.random.IntN(5))
	r.flushSequencer()
}

func (r *interleaving) flushSequencer() {
	effects := r.sequencer.Flush(r.now)
	for _, proposal := range r.sequencer.log.batches[len(r.outstanding):] {
		for _, proposed := range proposal.items {
			r.checkProposal(&proposed.record)
		}
	}
	r.outstanding = append(r.outstanding, effects.Commits...)
	for _, d := range r.devices {
		if d.isFiltered && d.isLive {
			r.sendConfirmedRecords(d)
		} else if effects.Update != nil && d.isLive {
			d.inbox, d.sentSeq = append(d.inbox, r.encodeUpdate(effects.Update)), effects.Update.GetHeadSeq()
		}
		for _, message := range effects.Messages {
			if message.To == d.origin {
				r.addTrace("to %s: %v", d.clientID, message.Message)
				d.inbox = append(d.inbox, message.Message)
				if offer := message.Message.GetOffer(); d.isFiltered && offer.GetTerm() != 0 {
					require.LessOrEqual(r.t, offer.GetMinSeq(), r.sequencer.log.head.Seq, "seed=%d", r.seed)
					r.filteredOfferCount++
				}
			}
		}
	}
	for _, reply := range effects.Replies {
		r.turn = reply.Result.Turn
	}
	if effects.Lookup != nil {
		r.log.RunLookup(effects.Lookup)
		r.sequencer.CompleteLookup(nil)
		r.flushSequencer()
	}
}

func (r *interleaving) checkProposal(record *eventlog.Record) {
	proof := r.buildProof(&record.Event, r.proposed)
	r.addTrace("propose %s=%s %#v on %s", record.ID, record.Data, record.ConflictKeys, proof.history)
	if !r.replays[proof] {
		r.failSeed(fmt.Sprintf("P6: event %s was not replayed on %q", record.ID, proof.history))
	}
	if !record.IsTombstone() {
		r.proposedSeq++
		event := record.Event
		event.Seq = r.proposedSeq
		r.proposed = r.appendToHistory(r.proposed, event)
	}
}
