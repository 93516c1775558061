package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
)

const testStoreID = "depot"

// newAppend returns a request for one event that depends on no other.
func newAppend(eventID string) sequencer.AppendRequest {
	event := eventlog.Event{ClientID: "device", ID: eventID, Type: "noted", Data: fmt.Appendf(nil, `{"id":%q}`, eventID), ConflictKeys: eventlog.Scope{}}
	return sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &event)}
}

// tryAppend makes one attempt and returns the event's sequence number.
func tryAppend(ctx context.Context, target *node.Node, storeID, eventID string) (seq uint64, isDuplicate bool, err error) {
	result, err := target.Backend.StartAppend(ctx, storeID, newAppend(eventID))()
	switch {
	case err != nil:
		return 0, false, err
	case result.Status == sequencer.AppendCommitted:
		return result.FirstSeq, false, nil
	case result.Status == sequencer.AppendDuplicate:
		return result.Duplicates[0].Outcome.Seq, true, nil
	}
	return 0, false, fmt.Errorf("append has status %d: %s", result.Status, result.Message)
}

// appendEvent retries through one node until the event is acknowledged.
func appendEvent(c *testcluster.Cluster, index int, eventID string) (seq uint64, isDuplicate bool) {
	c.WaitUntil(func(ctx context.Context) (err error) {
		seq, isDuplicate, err = tryAppend(ctx, c.Node(index), testStoreID, eventID)
		return err
	})
	return seq, isDuplicate
}

type blockReader func(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error)

// readEventIDs returns the IDs of the events up to the head of history.
func readEventIDs(ctx context.Context, read blockReader, storeID string, history backend.History) ([]string, error) {
	log, head := eventlog.LogID{StoreID: storeID, Generation: history.Generation}, history.Head
	var records []eventlog.Record
	for uint64(len(records)) < head.Seq {
		blocks, err := read(ctx, log, uint64(len(records)), 1<<20)
		if err != nil || len(blocks) == 0 {
			return nil, fmt.Errorf("read store %q after seq %d: got %d blocks and error %v", storeID, len(records), len(blocks), err) //nolint:errorlint // err may be nil.
		}
		for _, block := range blocks {
			if records, err = block.AppendRecords(records, uint64(len(records))); err != nil {
				return nil, err
			}
		}
	}
	eventIDs := []string{}
	for _, record := range records[:head.Seq] {
		eventIDs = append(eventIDs, record.ID)
	}
	return eventIDs, nil
}

// readAgreedLog returns the event IDs of a store once each of the given nodes holds them all.
func readAgreedLog(t *testing.T, c *testcluster.Cluster, storeID string, indexes ...int) (eventIDs []string) {
	t.Helper()
	var history backend.History
	c.WaitUntil(func(ctx context.Context) (err error) {
		history, err = c.Node(indexes[0]).Backend.ReadHistory(ctx, storeID)
		return err
	})
	for _, index := range indexes {
		var localIDs []string
		c.WaitUntil(func(ctx context.Context) (err error) {
			localIDs, err = readEventIDs(ctx, c.Node(index).Backend.ReadLocalBlocks, storeID, history)
			return err
		})
		if eventIDs != nil {
			require.Equal(t, eventIDs, localIDs, "store %q on node %d", storeID, index+1)
		}
		eventIDs = localIDs
	}
	return eventIDs
}

// load appends to several stores through all nodes and records what was acknowledged.
type load struct {
	cancel  context.CancelFunc
	writers sync.WaitGroup

	mutex        sync.Mutex
	acknowledged map[string]map[string]uint64 // by store ID and event ID
	eventCount   int
	failures     []error
}

func newLoad() *load { return &load{acknowledged: map[string]map[string]uint64{}} }

// start writes through the given nodes until stop. A writer does not retry.
func (l *load) start(t *testing.T, nodes ...*node.Node) {
	ctx, cancel := context.WithCancel(t.Context())
	l.cancel = cancel
	t.Cleanup(l.stop)
	prefix := rand.Text()[:8]
	for writerIndex := range 12 {
		storeID, target := fmt.Sprintf("store-%d", writerIndex%7), nodes[writerIndex%len(nodes)]
		l.writers.Go(func() {
			for counter := 0; ctx.Err() == nil; counter++ {
				eventID := fmt.Sprintf("%s-%d.%d", prefix, writerIndex, counter)
				seq, _, err := tryAppend(ctx, target, storeID, eventID)
				l.record(ctx, storeID, eventID, seq, err)
				time.Sleep(time.Millisecond)
			}
		})
	}
}

func (l *load) record(ctx context.Context, storeID, eventID string, seq uint64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		if ctx.Err() == nil {
			l.failures = append(l.failures, err)
		}
		return
	}
	if l.acknowledged[storeID] == nil {
		l.acknowledged[storeID] = map[string]uint64{}
	}
	l.acknowledged[storeID][eventID] = seq
	l.eventCount++
}

func (l *load) getEventCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.eventCount
}

func (l *load) waitForProgress(c *testcluster.Cluster) {
	expectedCount := l.getEventCount() + 200
	c.WaitUntil(func(context.Context) error {
		if count := l.getEventCount(); count < expectedCount {
			return fmt.Errorf("%d events are acknowledged, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (l *load) stop() {
	l.cancel()
	l.writers.Wait()
}

// verify checks that the given nodes hold every acknowledged event once, at its sequence number.
func (l *load) verify(t *testing.T, c *testcluster.Cluster, indexes ...int) {
	t.Helper()
	l.stop()
	for storeID, seqs := range l.acknowledged {
		requireAcknowledged(t, storeID, seqs, readAgreedLog(t, c, storeID, indexes...))
	}
}

func requireAcknowledged(t *testing.T, storeID string, acknowledged map[string]uint64, eventIDs []string) {
	t.Helper()
	stored := map[string]uint64{}
	for index, eventID := range eventIDs {
		require.Zero(t, stored[eventID], "store %q has event %q twice", storeID, eventID)
		stored[eventID] = uint64(index + 1)
	}
	for eventID, seq := range acknowledged {
		require.Equal(t, seq, stored[eventID], "seq of event %q in store %q", eventID, storeID)
	}
}

func listNodes(c *testcluster.Cluster, indexes ...int) []*node.Node {
	var nodes []*node.Node
	for _, index := range indexes {
		nodes = append(nodes, c.Node(index))
	}
	return nodes
}

// sendRequest returns the status and the body of the response.
func sendRequest(t *testing.T, method, url, token string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}
