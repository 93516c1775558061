package node_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestBatchReadServesNoEventOfAMissedDeletion(t *testing.T) {
	t.Parallel()
	const isolatedIndex = 2
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, IsInMemory: true})
	client, err := apiclient.New(apiclient.Config{URLs: []string{c.URL(isolatedIndex)}, RetryTimeout: time.Millisecond})
	require.NoError(t, err)
	readRange := func(ctx context.Context, cursor *eventlog.Cursor) ([]apiwire.StoreEvents, error) {
		return client.ReadBatch(ctx, []apiwire.StoreRange{{StoreID: testStoreID, Cursor: cursor, UntilSeq: new(uint64(1))}})
	}
	var answers []apiwire.StoreEvents
	waitForAnswer := func(cursor *eventlog.Cursor) {
		c.WaitUntil(func(ctx context.Context) (err error) {
			answers, err = readRange(ctx, cursor)
			return err
		})
	}
	c.WaitUntil(func(ctx context.Context) error {
		if response := pushOverHTTP(ctx, c, testStoreID, "first", "payload"); !strings.HasPrefix(response, "200 ") {
			return errors.New(response)
		}
		return nil
	})
	waitForAnswer(nil)
	require.Len(t, answers[0].Events, 1)
	head := answers[0].Cursor

	c.Isolate(isolatedIndex)
	c.WaitUntil(func(ctx context.Context) error { return c.Node(0).Backend.DeleteStore(ctx, testStoreID) })
	local, err := c.Node(isolatedIndex).Backend.ReadLocalHistory(t.Context(), testStoreID)
	require.NoError(t, err)
	require.Equal(t, head, local.Head)
	_, err = readRange(t.Context(), nil)
	var refusal *apiwire.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, http.StatusServiceUnavailable, refusal.Status)

	// An empty range only checks its cursor.
	_, err = readRange(t.Context(), &head)
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, http.StatusServiceUnavailable, refusal.Status)

	c.Heal()
	waitForAnswer(nil)
	require.NotNil(t, answers[0].Error)
	require.Equal(t, wire.CodeStoreDeleted, answers[0].Error.Code)
}
