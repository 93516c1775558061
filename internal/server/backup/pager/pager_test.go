package pager_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/backup/pager"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const group = 1

// Each page is read after further commits and after maintenance, which joins and seals blocks.
func TestPagesOfAChangingPartitionFormPrefixes(t *testing.T) {
	for _, targetSize := range []int{1, 300, 5000} {
		db, err := storage.Open(kv.NewMemory(), storage.Options{BlockSize: 400})
		require.NoError(t, err)
		heads, entryIndex, now := map[string]eventlog.Cursor{}, uint64(0), time.Unix(1, 0)
		commitToStores := func(storeCount int) {
			entryIndex++
			command := storage.Command{Term: 1}
			for index := range storeCount {
				storeID := fmt.Sprintf("store-%03d", index)
				head, err := db.ReadHead(group, storeID)
				require.NoError(t, err)
				block := eventlog.NewBlock(head.Cursor, eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "c", ID: fmt.Sprint("event ", entryIndex), Type: "t", Data: []byte("1")}), 1)
				heads[storeID] = block.End
				command.Commits = append(command.Commits, storage.StoreCommit{StoreID: storeID, Commit: eventlog.Commit{
					Block: block, Tombstones: []eventlog.EventKey{{ClientID: "c", ID: fmt.Sprint("dropped ", entryIndex)}},
				}})
			}
			_, err := db.Apply([]storage.ApplyRequest{{Group: group, Entries: []*raftpb.Entry{{Index: &entryIndex, Term: new(uint64(1)), Data: storage.EncodeCommand(command)}}}})
			require.NoError(t, err)
		}
		commitToStores(300)
		for range 1500 {
			commitToStores(2)
		}

		cursors, fixedHeads, tombstones := map[string]eventlog.Cursor{}, map[string]eventlog.Cursor{}, map[string]map[string]bool{}
		for position, isFirst := (*backupwire.Position)(nil), true; position != nil || isFirst; isFirst = false {
			commitToStores(2)
			now = now.Add(11 * time.Second)
			_, err := db.Maintain(now)
			require.NoError(t, err)
			snapshot, err := db.OpenSnapshot(group)
			require.NoError(t, err)
			page, err := pager.ReadPage(snapshot, position, targetSize)
			require.NoError(t, err)
			require.NoError(t, snapshot.Close())
			position = page.GetNext()
			for _, fragment := range page.GetFragments() {
				storeID := fragment.GetStoreId()
				if tombstones[storeID] == nil {
					cursors[storeID], fixedHeads[storeID], tombstones[storeID] = eventlog.StartCursor(storeID), heads[storeID], map[string]bool{}
				}
				for source := fragment.NewBlockReader(); ; {
					block, err := apiwire.ReadBlock(source, eventlog.MaxPlainSize)
					if err != nil {
						require.ErrorIs(t, err, io.EOF)
						break
					}
					_, err = block.Decompress()
					require.NoError(t, err)
					require.Equal(t, cursors[storeID], block.Start)
					cursors[storeID] = block.End
				}
				for _, key := range fragment.GetTombstones() {
					require.False(t, tombstones[storeID][key.GetId()], "tombstone %q is repeated", key.GetId())
					tombstones[storeID][key.GetId()] = true
				}
			}
		}
		require.Len(t, cursors, 300)
		require.Equal(t, fixedHeads, cursors)
		for storeID, head := range fixedHeads {
			require.Len(t, tombstones[storeID], int(head.Seq), "store %q has tombstones that are later than its head", storeID)
			for seq := range head.Seq {
				require.True(t, tombstones[storeID][fmt.Sprint("dropped ", seq+1)], "store %q lacks tombstone %d", storeID, seq+1)
			}
		}
	}
}
