package simulator

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// store holds what the clients of one store have been told, for the checks that
// run during the simulation.
type store struct {
	id        string
	partition uint64
	recorder  *history.StoreRecorder
	// hashes holds the hash of each confirmed event, or 0 if no client has seen it.
	hashes []history.Digest
}

// getHeadSeq returns the highest sequence number that any client has seen.
func (s *store) getHeadSeq() uint64 { return uint64(len(s.hashes)) }

// observeEvent requires all clients to agree on the event at each position.
func (w *world) observeEvent(store *store, observer string, event *eventlog.Event) {
	for store.getHeadSeq() < event.Seq {
		store.hashes = append(store.hashes, 0)
	}
	hash := history.HashEvent(event)
	if earlier := store.hashes[event.Seq-1]; earlier != 0 && earlier != hash {
		w.fail(checker.P1, store, observer, "event %s/%s is at seq %d, where a client has seen another event", event.ClientID, event.ID, event.Seq)
	}
	store.hashes[event.Seq-1] = hash
}

func (w *world) observeServerMessage(d *device, message *wire.ServerMessage) {
	if w.trace != nil {
		description := any(message)
		if frame := message.GetFrame(); frame != nil {
			description, _ = new(wire.FrameDecoder).Decode(frame)
		}
		w.log("%s receives %v", d.name, description)
	}
	if message.GetAcknowledgement() != nil {
		w.cover("sequencer: acknowledgement")
	}
	if offer := message.GetOffer(); offer != nil && offer.GetTerm() == 0 {
		w.cover("sequencer: log offer")
	}
	if restart := message.GetRestart(); restart != nil && restart.GetChain() != 0 {
		w.cover("sequencer: restart with " + restart.GetCode())
	}
}

func (w *world) addViolation(rule string, store *store, actor, message string) {
	violation := checker.Violation{Rule: rule, Actor: actor, TimeS: w.now.Seconds(), Message: message}
	if store != nil {
		violation.StoreID = store.id
	}
	w.log("%v", violation)
	w.result.Violations = append(w.result.Violations, violation)
}

// fail ends the run with a violation. store may be nil.
func (w *world) fail(rule string, store *store, actor, format string, arguments ...any) {
	w.addViolation(rule, store, actor, fmt.Sprintf(format, arguments...))
	// The panic may cross a recover in the client, which is why the violation is stored first.
	panic(errViolation)
}

// require fails the run on an error that no simulated fault explains.
func (w *world) require(err error) {
	if err != nil {
		panic(err)
	}
}

// log writes to the trace. It must not draw random numbers or change the digest,
// so that a traced run equals an untraced one.
func (w *world) log(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) addToTrace(data []byte) {
	w.traceDigest = w.traceDigest.Chain(history.Digest(w.now)).Chain(history.Digest(xxhash.Sum64(data)))
}

func (w *world) cover(path string) { w.result.Paths[path] = true }

func (w *world) coverCounters() {
	for _, process := range w.processes {
		counters, host := process.state.Leader.SumCounters(), process.state.Host.Counters()
		for path, count := range map[string]uint64{
			"sequencer: offer": counters.OfferCount, "sequencer: replacement": counters.ReplacementCount,
			"sequencer: eviction": counters.EvictionCount, "sequencer: turn": counters.TurnCount, "sequencer: adoption": counters.AdoptionCount,
			"sequencer: lazy event": counters.LazyEventCount, "sequencer: late publication": counters.LatePublicationCount,
			"replication: snapshot installed": host.SnapshotCount, "replication: membership change": host.MembershipChangeCount,
			"replication: leadership handed over": host.TransferCount, "replication: incremental snapshot": host.IncrementalSnapshotCount,
		} {
			if count > 0 {
				w.cover(path)
			}
		}
		// Checksums catch every simulated damage, so replicas can differ only through a bug.
		if host.DigestMismatchCount+host.ConflictCount > 0 {
			w.addViolation(checker.P2, nil, process.name, "replicas reported different histories")
		}
	}
}

// logHandler writes a node's log to the trace, and counts each message as a rare path.
type logHandler struct {
	world      *world
	name       string
	attributes []slog.Attr
}

func (h logHandler) Enabled(context.Context, slog.Level) bool {
	return true
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	h.world.cover("node: " + record.Message)
	if h.world.trace != nil {
		h.world.log("%s logs: %s %v", h.name, record.Message, slices.AppendSeq(slices.Clip(h.attributes), record.Attrs))
	}
	return nil
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.attributes = slices.Concat(h.attributes, attributes)
	return h
}

func (h logHandler) WithGroup(string) slog.Handler { return h }
