package client_test

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// source is a Store or a Reader.
type source interface {
	Stream(ctx context.Context, options client.StreamOptions) iter.Seq2[client.Message, error]
	ReadPage(ctx context.Context, options client.PageOptions) (client.Page, error)
}

func collectMessages(t testing.TB, stream iter.Seq2[client.Message, error]) (messages []client.Message) {
	for message, err := range stream {
		require.NoError(t, err)
		messages = append(messages, message)
	}
	return messages
}

func selectConfirmed(messages []client.Message) (events []client.LogEvent) {
	for _, message := range messages {
		if message.Kind == client.MessageConfirmed {
			events = append(events, message.Event)
		}
	}
	return events
}

// collectPages reads to the end, in the direction that options give.
func collectPages(t testing.TB, from source, options client.PageOptions) (messages []client.Message) {
	for {
		page, err := from.ReadPage(newContext(t), options)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Messages), options.Limit)
		if messages = append(messages, page.Messages...); page.IsEnd {
			return messages
		}
		if options.Before != "" {
			options.Before = page.Cursor
		} else {
			options.After = page.Cursor
		}
	}
}

func TestEverySourceReadsTheSameEvents(t *testing.T) {
	server := client.Server{URLs: startCluster(t).URLs()}
	forgetful := openStore(t, server.URLs, client.Options{RetainedSize: 2000})
	for job := range 25 {
		confirm(t, forgetful, append(newNotes(99), newClaim(job, "Alice"))...)
	}
	store := openStore(t, server.URLs, client.Options{})
	confirm(t, store, newNotes(3)...)
	log := checkConvergence(t, server, store, forgetful)
	require.Less(t, len(forgetful.RetainedEvents()), 300)

	for name, from := range map[string]source{"reader": newReader(t, server), "store": store, "forgetful store": forgetful} {
		for _, test := range []struct {
			filter   client.Filter
			expected []client.LogEvent
		}{
			{client.Filter{}, log},
			{client.Filter{ClientIDs: []string{store.ClientID()}, Types: []string{"note"}}, log[2500:]},
			{client.Filter{ConflictKeys: []string{"job/0", "job/24"}}, []client.LogEvent{log[99], log[2499]}},
		} {
			messages := collectMessages(t, from.Stream(newContext(t), client.StreamOptions{Filter: test.filter}))
			require.Equal(t, test.expected, selectConfirmed(messages), name)
			require.Equal(t, client.Message{Kind: client.MessageCaughtUp, Cursor: store.Status().Cursor.String()}, messages[len(messages)-1], name)
			resumed := collectMessages(t, from.Stream(newContext(t), client.StreamOptions{After: messages[0].Cursor, Filter: test.filter}))
			require.Equal(t, selectConfirmed(messages[1:]), selectConfirmed(resumed), name)

			forward := collectPages(t, from, client.PageOptions{Limit: 333, Filter: test.filter})
			require.Equal(t, test.expected, selectConfirmed(forward), name)
			backward := collectPages(t, from, client.PageOptions{Before: client.Head, Limit: 333, Filter: test.filter})
			slices.Reverse(backward)
			require.Equal(t, forward, backward, name)
		}
		require.Empty(t, selectConfirmed(collectMessages(t, from.Stream(newContext(t), client.StreamOptions{After: client.Head}))), name)

		for _, seq := range []uint64{0, 1, 2502, 2503, 9000} {
			cursor := eventlog.Cursor{Seq: seq, Hash: 1}.String()
			_, err := from.ReadPage(newContext(t), client.PageOptions{After: cursor})
			require.ErrorIs(t, err, client.ErrHistoryMismatch, "%s after %d", name, seq)
			_, err = from.ReadPage(newContext(t), client.PageOptions{Before: cursor})
			require.ErrorIs(t, err, client.ErrHistoryMismatch, "%s before %d", name, seq)
			for _, err = range from.Stream(newContext(t), client.StreamOptions{After: cursor, IsLive: true}) {
			}
			require.ErrorIs(t, err, client.ErrHistoryMismatch, "%s stream after %d", name, seq)
		}
		_, err := from.ReadPage(newContext(t), client.PageOptions{After: "42"})
		require.ErrorIs(t, err, client.ErrInvalid, name)
	}

	forgetful.GoOffline()
	_, err := forgetful.ReadPage(newContext(t), client.PageOptions{Before: selectCursor(t, store, 1)})
	require.ErrorIs(t, err, client.ErrOffline)
}

func selectCursor(t *testing.T, from source, seq int) string {
	page, err := from.ReadPage(newContext(t), client.PageOptions{Limit: seq})
	require.NoError(t, err)
	return page.Cursor
}

// pullStream returns a function that applies messages to view through the next one of a kind.
func pullStream(t *testing.T, view *timeline, stream iter.Seq2[client.Message, error]) func(kind client.MessageKind) client.Message {
	next, stop := iter.Pull2(stream)
	t.Cleanup(stop)
	return func(kind client.MessageKind) client.Message {
		for {
			message, err, _ := next()
			require.NoError(t, err)
			require.NoError(t, view.apply(message))
			if message.Kind == kind {
				return message
			}
		}
	}
}

func TestLiveStreamsSignalOutageAndResume(t *testing.T) {
	cluster := startCluster(t)
	server := client.Server{URLs: cluster.URLs()}
	store := openStore(t, server.URLs, client.Options{})
	confirm(t, store, newEvent("note", "before the head"))
	var views [2]timeline
	var readers []func(client.MessageKind) client.Message
	for index, from := range []source{store, newReader(t, server)} {
		readers = append(readers, pullStream(t, &views[index], from.Stream(newContext(t), client.StreamOptions{After: client.Head, IsLive: true})))
	}
	readAllUntil := func(kind client.MessageKind) {
		for _, readUntil := range readers {
			readUntil(kind)
		}
	}
	readAllUntil(client.MessageCaughtUp)
	confirm(t, store, newEvent("note", "live"))
	readAllUntil(client.MessageConfirmed)
	cluster.Stop(0)
	cluster.Stop(1)
	readAllUntil(client.MessageStale)
	cluster.Restart(0)
	cluster.Restart(1)
	readAllUntil(client.MessageCaughtUp)
	confirm(t, store, newEvent("note", "after the outage"))
	readAllUntil(client.MessageConfirmed)
	log := readLog(t, server)
	require.Equal(t, log[1:], views[0].confirmed)
	require.Equal(t, log[1:], views[1].confirmed)
}

func TestPendingStreamReportsEachOutcome(t *testing.T) {
	cluster := startCluster(t)
	options := client.Options{Storage: client.SQLite(newPath(t)), StartOffline: true}
	store := openStore(t, cluster.URLs(), options)
	var view timeline
	readUntil := pullStream(t, &view, store.Stream(newContext(t), client.StreamOptions{IsLive: true, IncludePending: true}))
	commit(t, store, newEvent("note", "confirmed in place"))
	readUntil(client.MessagePending)
	store.GoOnline()
	readUntil(client.MessageConfirmed)
	require.NotContains(t, view.kinds, client.MessageRollback)

	store.GoOffline()
	blocked, claim := commit(t, store, newEvent("blocked", 0)), commit(t, store, newEvent("stamp", 0), newClaim(0, "Bob"))
	for len(view.pending) < 3 {
		readUntil(client.MessagePending)
	}
	confirm(t, openStore(t, cluster.URLs(), client.Options{}), newClaim(0, "Alice"))
	store.GoOnline()
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.NoError(t, store.Close())

	// The consumer resumes offline, after a restart of the device.
	messages := collectMessages(t, openStore(t, nil, options).Stream(newContext(t), client.StreamOptions{After: view.cursor, IncludePending: true}))
	view.kinds = nil
	for _, message := range messages {
		require.NoError(t, view.apply(message))
	}
	require.Equal(t, []client.MessageKind{"rollback", "confirmed", "confirmed", "refused", "dropped", "stale"}, view.kinds)
	require.Equal(t, []string{blocked.ID, claim.ID}, append(messages[3].EventIDs, messages[4].EventIDs...))
	require.Equal(t, "job 0 is already claimed by Alice", messages[4].Reason)
}

func TestPagesFollowRandomCommitsRebasesAndRestarts(t *testing.T) {
	urls := startCluster(t).URLs()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			options := client.Options{StoreID: fmt.Sprint("random-", seed), Storage: client.SQLite(newPath(t)), RetainedSize: []int{0, 500}[seed%2]}
			store, other := openStore(t, urls, options), openStore(t, urls, client.Options{StoreID: options.StoreID})
			var view timeline
			var saved []timeline
			for range 200 {
				event := []client.Event{newEvent("note", 0), newEvent("stamp", 0), newClaim(random.IntN(20), "someone")}[random.IntN(3)]
				switch action := random.IntN(20); {
				case action < 6:
					commit(t, store, event)
				case action < 9:
					waitForOutcome(t, commit(t, other, event))
				case action < 11:
					store.GoOffline()
				case action < 13:
					store.GoOnline()
				case action < 14:
					require.NoError(t, store.Close())
					store = openStore(t, urls, options)
				default:
					page, err := store.ReadPage(newContext(t), client.PageOptions{After: view.cursor, Limit: 1 + random.IntN(12), IncludePending: true})
					if err != nil {
						require.ErrorIs(t, err, client.ErrOffline)
					}
					for _, message := range page.Messages {
						require.NoError(t, view.apply(message))
					}
					saved = append(saved, timeline{confirmed: slices.Clone(view.confirmed), pending: slices.Clone(view.pending), cursor: view.cursor})
				}
			}
			store.GoOnline()
			require.NoError(t, store.WaitUntilSynced(newContext(t)))
			confirm(t, store, newEvent("note", "last"))
			store.GoOffline()
			commit(t, store, newEvent("stamp", "still pending"))
			expectedView := readView(store)
			// Every saved cursor leads to the same state. The device with few retained events needs the server.
			if options.RetainedSize != 0 {
				store.GoOnline()
				require.NoError(t, store.WaitUntilSynced(newContext(t)))
			}
			for _, resumed := range saved {
				for _, message := range collectPages(t, store, client.PageOptions{After: resumed.cursor, Limit: 50, IncludePending: true}) {
					require.NoError(t, resumed.apply(message))
				}
				require.Equal(t, expectedView, replayEvents(t, append(resumed.confirmed, resumed.pending...)))
			}
		})
	}
}

// offsetPager is the wrong way to page: it counts rows of a list that rebases rewrite.
type offsetPager struct{ rows []client.LogEvent }

func (p *offsetPager) readPage(t *testing.T, store *client.Store) {
	var table timeline
	for _, message := range collectMessages(t, store.Stream(newContext(t), client.StreamOptions{IncludePending: true})) {
		require.NoError(t, table.apply(message))
	}
	rows := append(table.confirmed, table.pending...)
	p.rows = append(p.rows, rows[min(len(p.rows), len(rows)):min(len(p.rows)+100, len(rows))]...)
}

func countSkipsAndRepeats(log, rows []client.LogEvent) (skipCount, repeatCount int) {
	readCountByID := map[string]int{}
	for _, row := range rows {
		readCountByID[row.ID]++
	}
	for _, event := range log {
		skipCount += max(0, 1-readCountByID[event.ID])
		repeatCount += max(0, readCountByID[event.ID]-1)
	}
	return skipCount, repeatCount
}

func TestOffsetPagerIsCaughtAndCursorPagerIsNot(t *testing.T) {
	server := client.Server{URLs: startCluster(t).URLs()}
	const eventCountPerStore, interval = 1000, 2 * time.Millisecond // 1,000 events/s from two stores
	stores := []*client.Store{openStore(t, server.URLs, client.Options{}), openStore(t, server.URLs, client.Options{})}
	var wrong offsetPager
	var right timeline
	readPages := func() {
		wrong.readPage(t, stores[0])
		page, err := stores[0].ReadPage(newContext(t), client.PageOptions{After: right.cursor, IncludePending: true})
		require.NoError(t, err)
		for _, message := range page.Messages {
			require.NoError(t, right.apply(message))
		}
	}
	// On a busy machine, the pagers can lag behind every rebase of the load below.
	stores[0].GoOffline()
	commit(t, stores[0], newEvent("note", "overtaken"))
	readPages()
	confirm(t, stores[1], newEvent("note", "first"))
	stores[0].GoOnline()
	require.NoError(t, stores[0].WaitUntilSynced(newContext(t)))
	const eventCount = 2*eventCountPerStore + 2
	var writers sync.WaitGroup
	defer writers.Wait()
	start := time.Now()
	for _, store := range stores {
		writers.Go(func() {
			for index := range eventCountPerStore {
				time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
				_, err := store.Commit(newEvent("note", index))
				assert.NoError(t, err)
			}
		})
	}
	for len(right.confirmed) < eventCount || len(wrong.rows) < eventCount {
		require.Less(t, time.Since(start), testTimeout)
		readPages()
		time.Sleep(10 * time.Millisecond)
	}
	log := checkConvergence(t, server, stores...)
	require.Equal(t, log, right.confirmed)
	skipCount, repeatCount := countSkipsAndRepeats(log, wrong.rows)
	t.Logf("the offset pager skipped %d and repeated %d of %d events", skipCount, repeatCount, len(log))
	require.Positive(t, skipCount+repeatCount)
}

func TestLaggingStreamReadsItsBacklogWithoutTheServer(t *testing.T) {
	server := client.Server{URLs: startCluster(t).URLs()}
	for _, retainedSize := range []int{1000, -1} {
		store := openStore(t, server.URLs, client.Options{StoreID: fmt.Sprint("retained", retainedSize), RetainedSize: retainedSize})
		var view timeline
		readUntil := pullStream(t, &view, store.Stream(newContext(t), client.StreamOptions{IsLive: true}))
		readUntil(client.MessageCaughtUp)
		for range 10 {
			confirm(t, store, newNotes(500)...)
		}
		store.GoOffline()
		readUntil(client.MessageStale)
		require.Len(t, view.confirmed, 5000)
	}
}

func TestStreamBeyondItsBacklogReadsFromTheServer(t *testing.T) {
	t.Parallel()
	store := openStore(t, testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs(), client.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	readTimer := time.AfterFunc(testTimeout, cancel)
	var view timeline
	readUntil := pullStream(t, &view, store.Stream(ctx, client.StreamOptions{IsLive: true}))
	readUntil(client.MessageCaughtUp)
	readTimer.Stop() // Each commit has its own timeout.
	const eventCount = 40
	for range eventCount {
		confirm(t, store, newEvent("note", strings.Repeat("a", 1_000_000)))
	}
	readTimer.Reset(testTimeout)
	store.GoOffline()
	readUntil(client.MessageStale)
	require.Empty(t, view.confirmed, "40 MB exceed the backlog")
	store.GoOnline()
	readUntil(client.MessageCaughtUp)
	require.Len(t, view.confirmed, eventCount)
}

func TestBlockedConsumerDoesNotDelaySync(t *testing.T) {
	server := client.Server{URLs: startCluster(t).URLs()}
	store := openStore(t, server.URLs, client.Options{RetainedSize: 1000})
	var view timeline
	readUntil := pullStream(t, &view, store.Stream(newContext(t), client.StreamOptions{IsLive: true, IncludePending: true}))
	readUntil(client.MessageCaughtUp)
	for range 10 {
		confirm(t, store, newNotes(500)...)
	}
	require.LessOrEqual(t, len(store.RetainedEvents()), 1000)
	for len(view.confirmed) < 5000 {
		readUntil(client.MessageConfirmed)
	}
	require.Equal(t, readLog(t, server), view.confirmed)
}
