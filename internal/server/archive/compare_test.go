package archive

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// commitWithTopics commits one event for each of topics. Their records and times depend only on their sequence numbers.
func (w *world) commitWithTopics(storeID string, topics ...string) {
	for _, topic := range topics {
		head := w.readHead(storeID)
		var metadata eventlog.MetadataBuilder
		metadata.AddEvent(1, []string{topic})
		event := eventlog.Event{ClientID: "device", ID: fmt.Sprint("e.", head.Seq), Type: "noted", Data: []byte("0"), ConflictKeys: eventlog.Scope{}}
		block := eventlog.NewBlock(head.Cursor, eventlog.AppendRecord(nil, &event), 1)
		block.Metadata = metadata.Build()
		w.mutex.Lock()
		w.commitTimes[block.End] = 1
		w.mutex.Unlock()
		w.commitCommand(storage.Command{Commits: []storage.StoreCommit{{StoreID: storeID, Commit: eventlog.Commit{Block: block}}}})
	}
}

func TestOtherTopicsStartATimeline(t *testing.T) {
	for _, test := range []struct {
		topics           []string
		isCut            bool
		expectedTimeline uint64
	}{
		{[]string{"a", "b", "c", "d"}, true, 0},
		{[]string{"a", "other", "c", "d"}, true, 1},
		{[]string{"a", "other"}, true, 1},
		{[]string{"a", "b", "other"}, false, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.electLeader()
			w.commitWithTopics("crew", "a", "b", "c")
			time.Sleep(time.Minute + DefaultInterval/2)
			w.deleteStore("crew")
			if w.reviveStore("crew"); test.isCut {
				w.commitCommand(storage.Command{Values: []storage.Value{storage.NewCutValue("crew", 1)}})
			}
			w.commitWithTopics("crew", test.topics...)
			time.Sleep(time.Minute)

			reader := w.openReader()
			require.Equal(t, test.expectedTimeline, reader.stored.heads["crew"].GetTimeline(), test.topics)
			var topics []string
			require.NoError(t, reader.ReadTimeline(t.Context(), "crew", test.expectedTimeline, func(fragment *backupwire.Fragment) error {
				blocks, err := fragment.DecodeBlocks()
				for _, block := range blocks {
					lists := block.Metadata.ReadTopics()
					for range block.EventCount() {
						topics = append(topics, lists.Next()...)
					}
				}
				return err
			}))
			require.Equal(t, test.topics, topics)
		})
	}
}
