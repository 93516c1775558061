package sequencer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const turnTestStep = 10 * time.Millisecond

// turnWriter pushes with wait_for_turn on a stale base, and with its token after replayDuration.
type turnWriter struct {
	name, scope    string
	replayDuration time.Duration
	// changesID takes a new client ID for each event, and abandons takes one for each turn that it leaves unused.
	changesID, abandons bool

	commitCount, idCount int
	isWaiting            bool
	pushTime             time.Time
}

func (w *turnWriter) getClientID() string { return fmt.Sprint(w.name, "-", w.idCount) }

func (w *turnWriter) advance(t *testing.T, s *testStore) {
	clientID := w.getClientID()
	if w.isWaiting && s.turns[clientID] != "" {
		w.isWaiting, w.pushTime = false, s.now.Add(w.replayDuration)
	}
	if w.isWaiting || s.now.Before(w.pushTime) {
		return
	}
	request := AppendRequest{WaitForTurn: true, Turn: s.turns[clientID]}
	delete(s.turns, clientID)
	if w.abandons {
		w.idCount++
		clientID, request.Turn = w.getClientID(), ""
	}
	if request.Records = parseEvent(clientID, fmt.Sprint("e", w.commitCount, w.scope)); s.sequencer.HasTurn(s.now, request) {
		request.BaseSeq = s.head.Seq
	}
	s.sequencer.Append(s.now, s.getOrigin(clientID), request)
	s.output.Reset()
	s.flush(t, true)
	if w.isWaiting = !strings.Contains(s.output.String(), clientID+": committed"); !w.isWaiting {
		if w.commitCount++; w.changesID {
			w.idCount++
		}
	}
}

func TestSlowTurnsKeepToTheirShareOfTheTime(t *testing.T) {
	for name, holders := range map[string][]turnWriter{
		"slow":                                {{replayDuration: 3 * time.Second}},
		"within the timeout":                  {{replayDuration: 900 * time.Millisecond}},
		"several":                             {{replayDuration: time.Second / 2}, {replayDuration: 2 * time.Second}, {replayDuration: 7 * time.Second}},
		"changing its ID":                     {{replayDuration: 900 * time.Millisecond, changesID: true}},
		"unused with new IDs":                 {{abandons: true}, {abandons: true}},
		"changing its ID after a missed turn": {{replayDuration: 3 * time.Second, changesID: true}},
		"with keys":                           {{replayDuration: 3 * time.Second, scope: ":k"}},
	} {
		for _, victim := range []string{"device", "plain push", "fast turns"} {
			t.Run(name+"/"+victim, func(t *testing.T) {
				s := newTestStore()
				s.runLine(t, "append client=first events=(e)")
				fast := turnWriter{name: "fast"}
				for fast.commitCount == 0 {
					fast.advance(t, s)
				}
				const stepCount = 12_000
				holders, blockedCount := append([]turnWriter(nil), holders...), 0
				for step := range stepCount {
					for index := range holders {
						holders[index].name = fmt.Sprint("holder", index)
						holders[index].advance(t, s)
					}
					s.advanceVictim(t, victim, &fast, step)
					for _, held := range s.sequencer.turns.queued {
						if held.token != "" && strings.HasPrefix(held.link.clientID, "holder") {
							blockedCount++
						}
					}
					s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
				}
				maxShare := 0.3
				if name == "several" {
					maxShare = 0.5
				}
				require.Less(t, float64(blockedCount)/stepCount, maxShare)
				for _, holder := range holders {
					require.True(t, holder.abandons || holder.commitCount > 0, "%s starves", holder.name)
				}
			})
		}
	}
}

// advanceVictim tries to commit a whole-store event without any delay of its own.
func (s *testStore) advanceVictim(t *testing.T, kind string, fast *turnWriter, step int) {
	switch c := s.sequencer.chains.byOrigin[s.getOrigin("device")]; {
	case kind == "fast turns":
		fast.advance(t, s)
		fast.advance(t, s)
		fast.advance(t, s)
	case kind == "plain push":
		s.runLine(t, fmt.Sprintf("append client=plain base=%d events=(e.%d)", s.head.Seq, step))
	case c == nil || len(c.items) == 0:
		s.runLine(t, fmt.Sprintf("push client=device rtt=1 chain=%d base=%d events=(e.%[1]d)", step+1, s.head.Seq))
	case len(c.offers) > 0:
		s.runLine(t, "replay client=device")
	}
}

func TestSlowTurnsThatDelayNobodyHaveNoPause(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	writers := []turnWriter{{name: "a", replayDuration: 800 * time.Millisecond}, {name: "b", replayDuration: 800 * time.Millisecond}}
	for step := range 1000 {
		for index := range writers {
			writers[index].scope = ":k"
			writers[index].advance(t, s)
		}
		s.runLine(t, fmt.Sprintf("append client=plain base=%d events=(e.%d:other)", s.head.Seq, step))
		s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
	}
	require.Equal(t, []int{6, 6}, []int{writers[0].commitCount, writers[1].commitCount})
}

func TestNewWriterPassesSlowOnes(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	writers := make([]turnWriter, 6)
	newcomer := turnWriter{name: "new", replayDuration: 2 * time.Second}
	const arrivalStep, maxWaitStepCount = 10_000, 1200
	for step := 0; newcomer.commitCount == 0; step++ {
		require.Less(t, step, arrivalStep+maxWaitStepCount)
		for index := range writers {
			writers[index].name, writers[index].replayDuration = fmt.Sprint("slow", index), 3*time.Second
			writers[index].advance(t, s)
		}
		if step >= arrivalStep {
			newcomer.advance(t, s)
		}
		s.advanceVictim(t, "device", nil, step)
		s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
	}
}

func TestNewWriterPassesABurstOfUnusedTurns(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	for index := range 30 {
		s.runLine(t, fmt.Sprintf("append client=absent%d events=(e) wait", index))
	}
	s.runLine(t, "append client=office events=(e) wait")
	require.Contains(t, s.runLine(t, "sleep ms=2000"), "queue [office/turn]")
	require.Contains(t, s.runLine(t, "append client=office base=1 events=(e) turn"), "queue [absent2/turn]")
}

func TestWideTurnDelaysOnlyItsKeys(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	requestTurn := func(name string) string {
		var records []byte
		for index := range eventlog.MaxPushEventCount {
			event := eventlog.Event{ClientID: name, ID: fmt.Sprint("e.", index), Type: "t", Data: []byte("0")}
			for keyIndex := range eventlog.MaxKeyCount {
				event.ConflictKeys = append(event.ConflictKeys, fmt.Sprint(index, "/", keyIndex))
			}
			records = eventlog.AppendRecord(records, &event)
		}
		s.sequencer.Append(s.now, s.getOrigin(name), AppendRequest{Records: records, WaitForTurn: true})
		return s.runLine(t, "confirm")
	}
	require.Contains(t, requestTurn("bulk"), "has_turn=true")
	require.Contains(t, s.runLine(t, "append client=a base=1 events=(e:other)"), "a: committed")
	require.Contains(t, s.runLine(t, "append client=b base=1 events=(e:1000/63)"), "b: server_ahead")
	for index := range 3 {
		require.NotContains(t, requestTurn(fmt.Sprint("waiting", index)), "unavailable")
	}
	require.Contains(t, requestTurn("excess"), "excess: unavailable")
}

func TestPausesOfConcurrentTurnsDoNotAddUp(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	var writers []turnWriter
	for index := range 24 {
		writers = append(writers, turnWriter{name: fmt.Sprint("writer", index), scope: fmt.Sprint(":k", index/2), replayDuration: 700 * time.Millisecond, changesID: index%2 == 0})
	}
	for step := range 600 {
		for index := range writers {
			writers[index].advance(t, s)
			if index%2 == 0 && step%10 == 0 {
				s.runLine(t, fmt.Sprintf("append client=plain base=%d events=(e%d.%d%s)", s.head.Seq, index, step, writers[index].scope))
			}
		}
		for _, waiting := range s.sequencer.turns.waiting {
			require.Less(t, s.now.Sub(waiting.requestTime), 10*time.Second)
		}
		s.runLine(t, "sleep ms=50")
	}
}

func TestStallOfTheLeaderDoesNotLengthenAPause(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	s.runLine(t, "append client=holder events=(e) wait")
	s.runLine(t, "append client=plain base=1 events=(e)")
	s.now = s.now.Add(time.Minute)
	s.runLine(t, "confirm")
	s.runLine(t, "append client=office events=(e) wait")
	require.Contains(t, s.runLine(t, "sleep ms=3000"), "queue [office/turn]")
}

func TestNearAndDistantWritersKeepTheOrderOfArrival(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	writers := make([]turnWriter, 10)
	for index := range writers {
		writers[index] = turnWriter{name: fmt.Sprint("writer", index), replayDuration: time.Duration(100+index%2*700) * time.Millisecond}
	}
	// The first rounds have the pauses of new clients.
	const warmUpStepCount = 3000
	for step := range 2 * warmUpStepCount {
		for index := range writers {
			writers[index].advance(t, s)
		}
		for _, waiting := range s.sequencer.turns.waiting {
			for _, queued := range s.sequencer.turns.queued {
				require.True(t, step < warmUpStepCount || !queued.requestTime.After(waiting.requestTime), "%s passed %s", queued.link.clientID, waiting.link.clientID)
			}
		}
		s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
	}
}

func TestSlowTurnsKeepToTheirShareAgainstOccasionalWriters(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	const stepCount, stepsPerWriter = 6000, 100
	holder, blockedCount := turnWriter{name: "holder", replayDuration: 3 * time.Second}, 0
	var occasional []turnWriter
	for step := range stepCount {
		if holder.advance(t, s); step%stepsPerWriter == 0 {
			occasional = append(occasional, turnWriter{name: fmt.Sprint("occasional", step)})
		}
		for index := range occasional {
			if occasional[index].commitCount == 0 {
				occasional[index].advance(t, s)
			}
		}
		if queued := s.sequencer.turns.queued; len(queued) > 0 && queued[0].link.clientID == holder.getClientID() {
			blockedCount++
		}
		s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
	}
	require.Less(t, float64(blockedCount)/stepCount, 0.35)
}
