package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestHeadRequestWaitsForALeaderWhileTheClockAnswers(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	device.waitUntilLive()
	f.backend.setReadError(backend.ErrUnavailable)
	device.send(
		&wire.ClientMessage{Body: &wire.ClientMessage_HeadRequest{HeadRequest: &wire.HeadRequest{}}},
		&wire.ClientMessage{Body: &wire.ClientMessage_ClockRequest{ClockRequest: &wire.ClockRequest{}}},
	)
	device.receiveUntil(func(message *wire.ServerMessage) bool {
		require.Nil(t, message.GetHead())
		return message.GetClock() != nil
	})

	f.backend.commit(false, f.backend.newRecords(3, 1)...)
	f.backend.setReadError(nil)
	var head *wire.Head
	device.receiveUntil(func(message *wire.ServerMessage) bool {
		head = message.GetHead()
		return head != nil
	})
	require.EqualValues(t, 3, head.GetSeq())
}

func TestHeadAgeIsUnknownAfterAPauseOfTheNode(t *testing.T) {
	f := startFixture(t, Config{GetTimeoutExtension: func() time.Duration { return time.Second }})
	f.waitUntil(func() bool { return f.gateway.getHeadAge(time.Now()) == maxHeadAge+2*time.Second })
	require.Zero(t, f.gateway.getHeadAge(time.Now().Add(time.Minute)))
}
