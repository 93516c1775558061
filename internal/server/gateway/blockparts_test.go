package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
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

func checkProgressAcrossDisconnects(t *testing.T, clientCount int, acceptsPartial bool) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newClientRecords(clientCount, 16/clientCount, 100_000)...)
	// Each connection lasts for one block, and reports no progress that would show a fast link.
	for cursor := startCursor; cursor != f.backend.getHead(); {
		device, hello := f.dial(), newHello(cursor, "")
		device.cursor, hello.GetHello().AcceptsPartialBlocks = cursor, acceptsPartial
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
			checkProgressAcrossDisconnects(t, clientCount, clientCount == 1)
		})
	}
}

func TestKnownBugOldDevicePassesALargeBlockOfOneClient(t *testing.T) {
	knownbug.ExpectFailure(t, "K108")
	checkProgressAcrossDisconnects(t, 1, false)
}

func TestStructuredStreamKeepsACommitInOneMessageForAnOldDevice(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(16, 25_000)...)
	device, hello := f.dial(), newHello(startCursor, "")
	device.cursor, hello.GetHello().StructureVersion = startCursor, structure.Version
	device.send(hello)
	for device.cursor == startCursor {
		device.receive()
	}
	require.Equal(t, f.backend.getHead(), device.cursor)
}

func TestOnlyPartialBlocksEndInsideTheEventsOfAClient(t *testing.T) {
	const clientCount, recordCount = 3, 8
	for _, acceptsPartial := range []bool{false, true} {
		t.Run(fmt.Sprint("acceptsPartial=", acceptsPartial), func(t *testing.T) {
			f := startFixture(t, Config{})
			f.backend.commit(false, f.backend.newClientRecords(clientCount, recordCount, 50_000)...)
			device, hello := f.dial(), newHello(startCursor, "")
			device.cursor, hello.GetHello().AcceptsPartialBlocks = startCursor, acceptsPartial
			device.send(hello)
			// Without Progress, the node sends two blocks.
			for blockCount := 0; blockCount < 2; {
				if block := device.receive().GetBlock(); block != nil {
					blockCount++
					require.Equal(t, acceptsPartial, block.GetIsPartial())
					require.Equal(t, acceptsPartial, block.GetEndSeq()%recordCount != 0)
					require.Less(t, block.GetEndSeq(), uint64(clientCount*recordCount))
				}
			}
		})
	}
}
