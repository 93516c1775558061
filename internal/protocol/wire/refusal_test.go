package wire_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestRefusalClearsTheFailureFlag(t *testing.T) {
	version := &wire.Version{IsFailure: true, Record: eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "device", ID: "1", Type: "note", Data: []byte("1")})}
	push := &wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: &wire.Push{Versions: []*wire.Version{version}}}}
	wire.RefuseVersions(push, func(*eventlog.Event) error { return errors.New("forbidden") })
	require.Equal(t, "forbidden", version.GetRefusal())
	require.False(t, version.GetIsFailure())
}
