package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// newClientRecords returns recordCount consecutive records for each of clientCount clients.
func (b *testBackend) newClientRecords(clientCount, recordCount, size int) (records [][]byte) {
	for index, data := range b.newRecords(clientCount*recordCount, size) {
		record, _ := eventlog.DecodeRecord(data)
		record.ClientID = fmt.Sprint("client", index/recordCount)
		records = append(records, eventlog.AppendRecord(nil, &record.Event))
	}
	return records
}

func checkProgressAcrossDisconnects(t *testing.T, clientCount int) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newClientRecords(clientCount, 16/clientCount, 100_000)...)
	// Each connection lasts for one block, and reports no progress that would show a fast link.
	for cursor := startCursor; cursor != f.backend.getHead(); {
		device, hello := f.dial(), newHello(cursor, "")
		device.cursor = cursor
		device.send(hello)
		for device.cursor == cursor {
			require.LessOrEqual(t, device.receive().SizeVT(), minSplitSize)
		}
		cursor = device.cursor
		require.NoError(t, device.conn.CloseNow())
	}
}

func TestDeviceThatKeepsDisconnectingPassesALargeBlock(t *testing.T) {
	// A device that resumes after partial blocks must pass the events of a single client too.
	for _, clientCount := range []int{16, 1} {
		t.Run(fmt.Sprint("clientCount=", clientCount), func(t *testing.T) {
			checkProgressAcrossDisconnects(t, clientCount)
		})
	}
}

func TestBlockThatEndsInsideTheEventsOfAClientIsPartial(t *testing.T) {
	const clientCount, recordCount = 3, 8
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newClientRecords(clientCount, recordCount, 50_000)...)
	device := f.dial()
	device.cursor = startCursor
	device.send(newHello(startCursor, ""))
	// Without Progress, the node sends two blocks.
	for blockCount := 0; blockCount < 2; {
		if block := device.receive().GetBlock(); block != nil {
			blockCount++
			require.True(t, block.GetIsPartial())
			require.NotZero(t, block.GetEndSeq()%recordCount)
		}
	}
}

func TestDeviceWithoutPartialBlocksMustUpgrade(t *testing.T) {
	device, hello := startFixture(t, Config{}).dial(), newHello(startCursor, "")
	hello.GetHello().AcceptsPartialBlocks = false
	device.send(hello, newPush())
	refusal := device.receive().GetError()
	require.Equal(t, "upgrade_required", refusal.GetCode())
	require.Contains(t, refusal.GetMessage(), "upgrade the app")
}
