package freshness

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
)

type scenario struct {
	tracker       *Tracker
	now           Time
	cursorSeq     uint64
	requestNumber int
}

func (s *scenario) runCommand(t *testing.T, words []string) {
	var values [4]int64
	for index, word := range words[1:] {
		var err error
		values[index], err = strconv.ParseInt(word, 10, 64)
		require.NoError(t, err)
	}
	message := &wire.ServerMessage{}
	switch value := values[0]; words[0] {
	case "open":
		*s = scenario{now: Time{Unix: 100_000}}
		s.tracker = New(s.now, value, 0)
	case "wait":
		s.now = Time{s.now.Unix + value, s.now.Monotonic + value}
	case "step":
		s.now.Unix += value
	case "attach":
		s.tracker.Attach(s.now.Unix - value)
	case "disconnect":
		s.tracker.Disconnect()
	case "cursor":
		s.cursorSeq = uint64(value)
	case "request":
		s.requestNumber = s.tracker.RequestHead()
	case "heartbeat":
		message.Body = &wire.ServerMessage_Heartbeat{Heartbeat: &wire.Heartbeat{
			NodeTimeMs: uint64(value), HeadSeq: uint64(values[1]), HeartbeatIntervalMs: uint32(values[2]), HeadAgeMs: uint32(values[3]), IsCurrent: true,
		}}
	case "stale":
		message.Body = &wire.ServerMessage_Heartbeat{Heartbeat: &wire.Heartbeat{NodeTimeMs: uint64(value), HeartbeatIntervalMs: 500, HeadAgeMs: 4000}}
	case "frame":
		message.Body = &wire.ServerMessage_Frame{}
	case "clock":
		message.Body = &wire.ServerMessage_Clock{Clock: &wire.Clock{NodeTimeMs: uint64(value)}}
	case "head":
		message.Body = &wire.ServerMessage_Head{Head: &wire.Head{Seq: uint64(value)}}
	default:
		require.Fail(t, "unknown command", words[0])
	}
	if message.Body != nil {
		s.tracker.Receive(s.now, message)
	}
}

func (s *scenario) flushTracker() string {
	requests, status := s.tracker.Flush(s.now, s.cursorSeq), s.tracker.GetStatus(s.now)
	output := fmt.Sprint("synced=", status.SyncedAt)
	if status.ExpiryTime != math.MaxInt64 {
		output += fmt.Sprint(" expiry=", status.ExpiryTime-s.now.Unix)
	}
	if status.IsLate {
		output += " late"
	}
	if seq, isAnswered := s.tracker.GetHead(s.requestNumber); isAnswered && s.requestNumber > 0 {
		output += fmt.Sprint(" head=", seq)
	}
	for _, request := range requests {
		if request.GetHeadRequest() != nil {
			output += " send=head"
		} else {
			output += " send=clock"
		}
	}
	return output
}

func TestScenarios(t *testing.T) {
	text, err := os.ReadFile("../../../spec/freshness.txt")
	require.NoError(t, err)
	var s scenario
	for line := range strings.Lines(string(text)) {
		if commands, expected, isStep := strings.Cut(line, " => "); isStep {
			for command := range strings.SplitSeq(commands, ",") {
				s.runCommand(t, strings.Fields(command))
			}
			assert.Equal(t, strings.TrimSpace(expected), s.flushTracker(), commands)
		}
	}
}
