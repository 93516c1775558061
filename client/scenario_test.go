package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

// These tests restate failures that were reported for other sync engines.

func TestRejectionWithoutLiveNotification(t *testing.T) {
	cluster := startCluster(t)
	first := openStore(t, cluster.URLs(), client.Options{StartOffline: true})
	var isLossy atomic.Bool
	firstIsConfirmed := make(chan struct{})
	second := openStore(t, startProxy(t, cluster.URL(1), proxyRules{
		forwardUp: func(device socket, message *wire.ClientMessage) bool {
			// The device may repeat its push on a second connection meanwhile.
			if message.GetPush() != nil {
				isLossy.Store(true)
				first.GoOnline()
				select {
				case <-firstIsConfirmed:
				case <-device.ctx.Done():
				}
			}
			return true
		},
		forwardDown: func(connectionNumber int64, message *wire.ServerMessage) bool {
			// After a block, as in a leader change, the device would wait for the reset that this rule discards.
			return connectionNumber > 1 || !isLossy.Load() || (message.GetFrame() == nil && message.GetBlock() == nil)
		},
	}), client.Options{StartOffline: true})
	firstReceipt, secondReceipt := commit(t, first, newEvent("note", 1)), commit(t, second, newEvent("stamp", 2))
	second.GoOnline()
	require.EqualValues(t, 1, waitForOutcome(t, firstReceipt).Event.Seq)
	close(firstIsConfirmed)
	require.EqualValues(t, 2, waitForOutcome(t, secondReceipt).Event.Seq)
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, first, second, openStore(t, cluster.URLs(), client.Options{})), 2)
}

func TestLostAcknowledgement(t *testing.T) {
	cluster := startCluster(t)
	var isLossy atomic.Bool
	// As with TCP, a connection that has lost a message delivers no later one.
	var lossyConnections sync.Map
	first := openStore(t, startProxy(t, cluster.URL(0), proxyRules{
		forwardDown: func(connectionNumber int64, _ *wire.ServerMessage) bool {
			if isLossy.Load() {
				lossyConnections.Store(connectionNumber, true)
			}
			_, hasLostMessage := lossyConnections.Load(connectionNumber)
			return !hasLostMessage
		},
	}), client.Options{})
	second := openStore(t, cluster.URLs(), client.Options{})
	waitForState(t, first, client.StateLive)
	isLossy.Store(true)
	receipt := commit(t, first, newEvent("note", "first"))
	waitForSeq(t, second, 1)
	for index := range 3 {
		cluster.Stop(index)
	}
	for index := range 3 {
		cluster.Restart(index)
	}
	confirm(t, second, newNotes(13)...)
	require.Equal(t, 1, first.Status().PendingCount)

	isLossy.Store(false)
	require.EqualValues(t, 1, waitForOutcome(t, receipt).Event.Seq)
	require.EqualValues(t, 15, confirm(t, first, newEvent("note", "later")).Seq)
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, first, second), 15)
}

func TestFailedPushWithNoLaterWrite(t *testing.T) {
	cluster := startCluster(t)
	var isHealthy atomic.Bool
	var failureCount atomic.Int64
	store := openStore(t, startProxy(t, cluster.URL(0), proxyRules{forwardUp: func(device socket, message *wire.ClientMessage) bool {
		if message.GetPush() == nil || isHealthy.Load() {
			return true
		}
		failureCount.Add(1)
		restart := &wire.Restart{Chain: message.GetPush().GetChain(), Code: wire.CodeUnavailable, RetryAfterMs: 10}
		device.send(&wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: restart}})
		return false
	}}), client.Options{})
	receipt := commit(t, store, newEvent("note", 1))
	status := waitForStatus(t, store, func(status client.Status) bool { return failureCount.Load() >= 4 })
	require.Equal(t, 1, status.PendingCount)
	require.ErrorContains(t, status.LastError, wire.CodeUnavailable)

	isHealthy.Store(true)
	require.Equal(t, client.Confirmed, waitForOutcome(t, receipt).Kind)
	require.NoError(t, store.Status().LastError)
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, store), 1)
}

func TestRollbackAcrossSerializedChannel(t *testing.T) {
	cluster := startCluster(t)
	store := openStore(t, cluster.URLs(), client.Options{StartOffline: true})
	input, output := io.Pipe()
	defer input.Close()
	go func() {
		for message, err := range store.Stream(newContext(t), client.StreamOptions{IsLive: true, IncludePending: true}) {
			if err != nil || json.NewEncoder(output).Encode(message) != nil {
				output.CloseWithError(err)
				return
			}
		}
	}()
	var view timeline
	decoder := json.NewDecoder(input)
	readUntil := func(isDone func() bool) {
		for !isDone() {
			var message client.Message
			require.NoError(t, decoder.Decode(&message))
			require.NoError(t, view.apply(message))
		}
	}
	commit(t, store, newClaim(1, "Bob"), newEvent("stamp", 0))
	readUntil(func() bool { return len(view.pending) == 2 })
	confirm(t, openStore(t, cluster.URLs(), client.Options{}), newEvent("note", "remote"))
	store.GoOnline()
	readUntil(func() bool { return len(view.confirmed) == 3 })

	require.Less(t, slices.Index(view.kinds, client.MessageRollback), slices.Index(view.kinds, client.MessageConfirmed))
	require.Empty(t, view.pending)
	require.Equal(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, store), view.confirmed)
}

func TestRestoredAndClonedDevice(t *testing.T) {
	cluster, path, copyPath := startCluster(t), newPath(t), newPath(t)
	original := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(path)})
	confirm(t, original, newEvent("note", "A"))
	original.GoOffline()
	commit(t, original, newEvent("stamp", "pending in both copies"))
	require.NoError(t, original.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.WriteFile(copyPath, data, 0o600)))

	original = openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(path)})
	require.EqualValues(t, 3, confirm(t, original, newEvent("note", "B")).Seq)
	clone := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(copyPath)})
	require.Equal(t, original.ClientID(), clone.ClientID())
	require.EqualValues(t, 4, confirm(t, clone, newEvent("note", "C")).Seq)

	for job := range 20 {
		commit(t, original, newClaim(job, "original"), newEvent("note", job))
		commit(t, clone, newClaim(job, "clone"), newEvent("note", job))
	}
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, original, clone), 4+20*3)
}

func TestPoisonEvent(t *testing.T) {
	cluster := startCluster(t)
	confirm(t, openStore(t, cluster.URLs(), client.Options{}), newEvent("note", 1), newEvent("poison", 2), newEvent("note", 3))
	errPoison := errors.New("unknown event type")
	oldVersion := client.Options{Storage: client.SQLite(newPath(t)), Reduce: func(transaction client.Transaction, event *client.Event) error {
		if err := reduce(transaction, event); err != nil || event.Type != "poison" {
			return err
		}
		return errPoison
	}}
	for restartCount := range 2 {
		store := openStore(t, cluster.URLs(), oldVersion)
		commit(t, store, newEvent("note", "pending"))
		status := waitForState(t, store, client.StateStopped)
		reducerErr, _ := errors.AsType[*client.ReducerError](status.LastError)
		require.Equal(t, &client.ReducerError{Seq: 2, Err: errPoison}, reducerErr)
		require.EqualValues(t, 1, status.Cursor.Seq)
		require.Equal(t, restartCount+1, status.PendingCount)
		require.NoError(t, store.Close())
	}
	upgraded := openStore(t, cluster.URLs(), client.Options{Storage: oldVersion.Storage})
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, upgraded), 5)

	skipping := openStore(t, cluster.URLs(), client.Options{Reduce: oldVersion.Reduce, SkipEvent: func(*client.Event, error) bool { return true }})
	waitForSeq(t, skipping, 5)
}

// oneByteConn splits every multi-byte character of a response.
type oneByteConn struct{ net.Conn }

func (c oneByteConn) Read(buffer []byte) (int, error) {
	return iotest.OneByteReader(c.Conn).Read(buffer)
}

func TestPayloadRoundTrip(t *testing.T) {
	cluster := startCluster(t)
	server := client.Server{URLs: cluster.URLs(), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
		return oneByteConn{conn}, err
	}}
	payloads := []string{`{"z":1,"a":2}`, `9007199254740993`, `1.0`, `"😀<&>"`, `"\u0000"`, "\"\u0085\u2028\u2029\"", "[ 1,\r\n\t2 ]", `null`}
	path := newPath(t)
	store := openStore(t, server.URLs, client.Options{Storage: client.SQLite(path), Server: server})
	for _, payload := range payloads {
		outcome := waitForOutcome(t, commit(t, store, client.Event{Type: "note", Data: []byte(payload)}))
		require.False(t, outcome.IsReplaced)
	}
	require.NoError(t, store.Close())

	reader := newReader(t, server)
	page, err := reader.ReadPage(newContext(t), client.PageOptions{})
	require.NoError(t, err)
	for name, messages := range map[string][]client.Message{
		"page":    page.Messages,
		"blocks":  collectMessages(t, reader.Stream(newContext(t), client.StreamOptions{})),
		"events":  collectMessages(t, reader.Stream(newContext(t), client.StreamOptions{Filter: client.Filter{Types: []string{"note"}}})),
		"storage": collectMessages(t, openStore(t, nil, client.Options{Storage: client.SQLite(path)}).Stream(newContext(t), client.StreamOptions{})),
	} {
		var received []string
		for _, event := range selectConfirmed(messages) {
			received = append(received, string(event.Data))
		}
		require.Equal(t, payloads, received, name)
	}
}

func TestTokenExpiry(t *testing.T) {
	t.Parallel()
	config := auth.Config{Secret: []byte(strings.Repeat("test secret ", 4))}
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Configure: func(c *node.Config) { c.Auth = config }})
	var isFailing atomic.Bool
	var failureCount, dialCount atomic.Int64
	const tokenLifetime = 4 * time.Second
	server := client.Server{URLs: cluster.URLs()[:1], Token: func(context.Context) (string, error) {
		if isFailing.Load() {
			failureCount.Add(1)
			return "", errors.New("identity provider is down")
		}
		return auth.Mint(config, auth.Grant{Permissions: auth.AllPermissions(), ExpiresAt: time.Now().Add(tokenLifetime)})
	}, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}}
	store, reader := openStore(t, server.URLs, client.Options{Server: server}), newReader(t, server)
	_, err := reader.ReadPage(newContext(t), client.PageOptions{})
	require.NoError(t, err)
	confirm(t, store, newEvent("note", "first token"))
	eventCount := 3
	// A stall of 0.6 s can delay a refresh past the expiry. Without refreshes, every lifetime would have a dial.
	for attemptCount, previousDialCount := 0, int64(0); dialCount.Load() != previousDialCount; attemptCount++ {
		require.Less(t, attemptCount, 5, "the store dials during every lifetime of a token")
		previousDialCount = dialCount.Load()
		time.Sleep(tokenLifetime)
		confirm(t, store, newEvent("note", "refreshed in place"))
		eventCount++
	}

	isFailing.Store(true)
	waitForState(t, store, client.StateUnauthenticated)
	commit(t, store, newEvent("note", "expired while live"))
	isFailing.Store(false)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))

	store.GoOffline()
	isFailing.Store(true)
	commit(t, store, newEvent("note", "expired while offline"))
	time.Sleep(tokenLifetime)
	failureCount.Store(0)
	store.GoOnline()
	status := waitForStatus(t, store, func(client.Status) bool { return failureCount.Load() >= 2 })
	require.Equal(t, client.StateUnauthenticated, status.State)
	require.Equal(t, 1, status.PendingCount)
	isFailing.Store(false)
	require.Len(t, checkConvergence(t, server, store), eventCount)

	// The reader's first token has expired too.
	page, err := reader.ReadPage(newContext(t), client.PageOptions{})
	require.NoError(t, err)
	require.Len(t, page.Messages, eventCount)
	_, err = newReader(t, client.Server{URLs: server.URLs}).ReadPage(newContext(t), client.PageOptions{})
	serverErr, _ := errors.AsType[*client.ServerError](err)
	require.Equal(t, wire.CodeUnauthenticated, serverErr.Code)
}

func TestHalfOpenConnection(t *testing.T) {
	cluster, link := startCluster(t), &network{}
	var receivedCount atomic.Int64
	first := openStore(t, cluster.URLs(), client.Options{
		Server: client.Server{Dial: link.dial}, OnConfirmed: func(records []client.Record) { receivedCount.Add(int64(len(records))) },
	})
	second := openStore(t, cluster.URLs(), client.Options{})
	waitForState(t, first, client.StateLive)
	link.silenceConnections()
	confirm(t, second, newNotes(5)...)
	require.Zero(t, receivedCount.Load())

	require.EqualValues(t, 6, confirm(t, first, newEvent("stamp", 0)).Seq)
	checkConvergence(t, client.Server{URLs: cluster.URLs()}, first, second)
	require.EqualValues(t, 6, receivedCount.Load())
}

func TestServerRestoredFromBackup(t *testing.T) {
	cluster := startCluster(t)
	paths := []string{newPath(t), newPath(t)}
	writer := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(paths[0])})
	bystander := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(paths[1])})
	confirm(t, writer, newNotes(100)...)
	oldLog := checkConvergence(t, client.Server{URLs: cluster.URLs()}, writer, bystander)
	writer.GoOffline()
	pending := commit(t, writer, newEvent("note", "pending"))
	require.NoError(t, errors.Join(writer.Close(), bystander.Close()))

	// A second cluster with the same first 60 events is the restored one.
	server := client.Server{URLs: testcluster.Start(t, testcluster.Options{NodeCount: 3}).URLs()}
	backup := openStore(t, server.URLs, client.Options{ClientID: writer.ClientID(), Start: &client.Snapshot{Pending: oldLog[:60]}})
	require.Equal(t, oldLog[:60], checkConvergence(t, server, backup))

	var stores []*client.Store
	for _, path := range paths {
		store := openStore(t, server.URLs, client.Options{Storage: client.SQLite(path)})
		status := waitForState(t, store, client.StateStopped)
		require.ErrorIs(t, status.LastError, client.ErrHistoryMismatch)
		require.EqualValues(t, 100, status.Cursor.Seq)
		require.Len(t, store.RetainedEvents(), 100)
		_, err := newReader(t, server).ReadPage(newContext(t), client.PageOptions{After: status.Cursor.String()})
		require.ErrorIs(t, err, client.ErrHistoryMismatch)
		// The second device finds a head beyond its cursor.
		if stores = append(stores, store); len(stores) == 1 {
			confirm(t, backup, newNotes(60)...)
		}
	}

	require.NoError(t, stores[0].Recover(newContext(t)))
	newLog := checkConvergence(t, server, stores[0])
	require.Len(t, newLog, 161)
	require.Equal(t, oldLog[60].ID, newLog[120].ID)
	require.Equal(t, pending.ID, newLog[160].ID)
}
