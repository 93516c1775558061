package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
)

func (f *fixture) moveOneDevice() {
	f.waitUntil(func() bool { return f.gateway.MoveDevices(10) == 1 })
}

func TestSheddingServesADeviceThatFindsNoOtherNode(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	f.gateway.SetShedding(true)
	f.moveOneDevice()
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetMove() != nil })

	device = f.dial()
	device.send(newHello(startCursor, ""))
	device.expectError(wire.CodeRedirect)

	f.connect(startCursor, "").waitUntilLive()
	require.Zero(t, f.gateway.MoveDevices(10))
}

func TestMoveKeepsTheConnection(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	f.moveOneDevice()
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetMove() != nil })

	f.backend.commit(false, f.backend.newRecords(1, 1)...)
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 1 })
}
