package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// connectStructured offers a later version than the node knows.
func (f *fixture) connectStructured(cursor eventlog.Cursor) *testDevice {
	device, hello := f.dial(), newHello(cursor, "")
	device.cursor, hello.GetHello().StructureVersion = cursor, structure.Version+1
	device.send(hello)
	require.EqualValues(f.t, structure.Version, device.receive().GetWelcome().GetStructureVersion())
	return device
}

// countStructuredMessages receives the log up to the head.
func (d *testDevice) countStructuredMessages() (blockCount, frameCount int) {
	head := d.backend.getHead()
	d.receiveUntil(func(message *wire.ServerMessage) bool {
		blockCount += int(min(message.GetBlock().GetStructuredSize(), 1))
		frameCount += int(min(message.GetFrame().GetStructuredSize(), 1))
		return d.queue.Head == head
	})
	return blockCount, frameCount
}

func TestDevicesWithAndWithoutStructureShareStore(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(200, 5000)...)
	current, released := f.connectStructured(f.backend.cursors[3]), f.connect(f.backend.cursors[3], "")
	for round := range 3 {
		blockCount, frameCount := current.countStructuredMessages()
		require.Positive(t, []int{blockCount, frameCount, frameCount}[round])
		blockCount, frameCount = released.countStructuredMessages()
		require.Zero(t, blockCount+frameCount)
		f.backend.commit(false, f.backend.newRecords(20, 5000)...)
	}
}

func TestCatchUpUsesStoredBlocksWithoutBudget(t *testing.T) {
	f := startFixture(t, Config{})
	f.gateway.transcoder.budget = rate.NewLimiter(0, 0)
	f.backend.commit(false, f.backend.newRecords(200, 5000)...)
	blockCount, _ := f.connectStructured(startCursor).countStructuredMessages()
	require.Zero(t, blockCount)
}

func TestStructuredUploadKeepsTheBytes(t *testing.T) {
	f := startFixture(t, Config{})
	records := f.backend.newRecords(50, 100)
	upload := wire.EncodeUpload(newPush(records...))
	require.NotNil(t, upload.GetStructured())
	f.connectStructured(startCursor).send(upload)
	f.waitUntil(func() bool {
		return f.backend.getHead() == startCursor.Advance(slices.Concat(records...), len(records))
	})
}

func TestInvalidStructuredUploadIsRefused(t *testing.T) {
	wrapMessage := func(message *wire.ClientMessage, extraPlainSize int) *wire.ClientMessage {
		plain, err := message.MarshalVT()
		require.NoError(t, err)
		encoder := structure.NewEncoder()
		encoder.AddBytes(plain)
		structured := &wire.Structured{PlainSize: uint32(len(plain) + extraPlainSize), Data: encoder.Finish().Data}
		return &wire.ClientMessage{Body: &wire.ClientMessage_Structured{Structured: structured}}
	}
	f := startFixture(t, Config{})
	push := newPush(f.backend.newRecords(1, 10)...)
	for message, expectedCode := range map[*wire.ClientMessage]string{
		wrapMessage(push, 1):                             wire.CodeInvalidRequest,
		wrapMessage(wrapMessage(push, 0), 0):             wire.CodeInvalidRequest,
		wrapMessage(push, wire.MaxClientEnvelopeSize):    wire.CodeTooLarge,
		wrapMessage(newPush(make([][]byte, 5000)...), 0): wire.CodeTooLarge,
	} {
		device := f.connectStructured(startCursor)
		device.send(message)
		device.expectError(expectedCode)
	}
	require.Zero(t, f.backend.getHead().Seq)
}

func TestDeviceWithoutPartialBlocksGetsStructuredBlocks(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(40, 5000)...)
	device, hello := f.dial(), newHello(startCursor, "")
	device.cursor, hello.GetHello().StructureVersion = startCursor, structure.Version
	device.send(hello)
	blockCount, _ := device.countStructuredMessages()
	require.Positive(t, blockCount)
}
