package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestImportCannotOutrunTheArchive(t *testing.T) {
	f := newFixture(t, 1)
	f.config.ChargeUpload = func(_ uint64, _, _ string, _ int, mayRefuse bool) bool { return !mayRefuse }
	record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "backend", ID: "event", Type: "noted", Data: make([]byte, 2*maxCongestedSize)})
	request := sequencer.AppendRequest{Import: new(eventlog.NewBlock(eventlog.Cursor{}, record, 1))}
	f.receive(&peerwire.RelayMessage{Id: 1, Body: &peerwire.RelayMessage_Request{Request: peerwire.NewAppendRequest("store", request)}})
	f.Flush(f.now)
	require.Zero(t, f.SumCounters().RejectionCount, "the block must start at the fixture's head")
	require.Empty(t, f.commitSizes, "the leader has proposed a block beyond the archive's budget")
}

func TestUploadsAreChargedToTheirClients(t *testing.T) {
	f := newFixture(t, 1)
	var clientIDs []string
	f.config.ChargeUpload = func(_ uint64, _, clientID string, _ int, _ bool) bool {
		clientIDs = append(clientIDs, clientID)
		return false
	}
	f.pushEvent(0, 1)
	request := sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "backend", ID: "event", Type: "noted"})}
	f.receive(&peerwire.RelayMessage{Id: 1, Body: &peerwire.RelayMessage_Request{Request: peerwire.NewAppendRequest("store", request)}})
	f.Flush(f.now)
	require.Equal(t, []string{"device", "backend"}, clientIDs)
}
