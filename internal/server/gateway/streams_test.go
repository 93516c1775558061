package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestCatchUpUsesStoredBlocksWithoutCache(t *testing.T) {
	f := startFixture(t, Config{})
	f.gateway.Memory().SetCache(func(int) { f.gateway.log.ResizeCache(1 << 20) })
	f.backend.commit(false, f.backend.newRecords(200, 5000)...)
	blockCount, _ := f.connectStructured(startCursor).countStructuredMessages()
	require.Zero(t, blockCount)
}

func TestReturningDevicesShareEncodings(t *testing.T) {
	const deviceCount, eventCount = 17, 18_000
	f := startFixture(t, Config{})
	f.backend.blockEventCount = 256 // Each block costs each device a Progress.
	f.backend.commit(true, f.backend.newRecords(eventCount, 8)...)
	// Without Progress, each gets two envelopes and remains a reader.
	var devices []*testDevice
	for index := range deviceCount {
		devices = append(devices, f.connectStructured(f.backend.cursors[index*201]))
	}
	startSeqs := map[uint64]int{}
	for _, device := range devices {
		device.receiveUntil(func(message *wire.ServerMessage) bool {
			if block := message.GetBlock(); block.GetEncoding() == wire.Encoding_ENCODING_ZSTD_STREAM_START {
				startSeqs[block.GetStartSeq()]++
			}
			return device.queue.Head == f.backend.getHead()
		})
	}
	require.Equal(t, deviceCount, startSeqs[16_384], "devices by start of stream: %v", startSeqs)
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
