package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func newTopics(names ...string) *client.Topics { return &client.Topics{Names: names} }

func newKeyedEvent(eventType, key string, topics ...string) client.Event {
	return client.Event{Type: eventType, Data: []byte("0"), ConflictKeys: []string{key}, Topics: topics}
}

// reduceCounter stores the data of each "count" under its key.
func reduceCounter(transaction client.Transaction, event *client.Event) error {
	if event.Topics != nil {
		return errors.New("the reducer has received topics")
	}
	if event.Type == "count" {
		transaction.Set(event.ConflictKeys[0], event.Data)
	}
	return reduce(transaction, event)
}

// rebaseCounter numbers the "count" events of a key, so that a blind write repeats a number.
func rebaseCounter(view client.View, event *client.Event) client.Decision {
	if event.Type != "count" {
		return client.Keep()
	}
	previous, _ := view.Get(event.ConflictKeys[0])
	count, _ := strconv.Atoi(string(previous))
	return client.Replace(client.Event{Type: "count", Data: fmt.Append(nil, count+1), ConflictKeys: event.ConflictKeys})
}

func openCounterStore(t *testing.T, urls []string, options client.Options) *client.Store {
	options.Reduce, options.Rebase = reduceCounter, rebaseCounter
	return openStore(t, urls, options)
}

// readLogWithTopics relies on every key or topic of these tests to start with "j", since blocks bring no topics.
func readLogWithTopics(t *testing.T, server client.Server) (events []client.LogEvent) {
	options := client.StreamOptions{Topics: &client.Topics{Prefixes: []string{"j"}}}
	for message, err := range newReader(t, server).Stream(newContext(t), options) {
		if require.NoError(t, err); message.Kind == client.MessageConfirmed {
			events = append(events, message.Event)
		}
	}
	return events
}

func selectEvents(log []client.LogEvent, clientID string, topics *client.Topics) (selected []client.LogEvent) {
	for _, event := range log {
		isFollowed := func(name string) bool { return slices.Contains(topics.Names, name) }
		if topics == nil || event.ConflictKeys == nil || event.ClientID == clientID || slices.ContainsFunc(slices.Concat(event.Topics, event.ConflictKeys), isFollowed) {
			selected = append(selected, event)
		}
	}
	return selected
}

func checkFilteredView(t *testing.T, log []client.LogEvent, store *client.Store, topics *client.Topics) {
	t.Helper()
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	expected := mapTransaction{values: map[string][]byte{}}
	for _, event := range selectEvents(log, store.ClientID(), topics) {
		event.Topics = nil
		require.NoError(t, reduceCounter(expected, new(client.ToEvent(event))))
	}
	require.Equal(t, expected.values, readView(store))
}

func TestFilteredDevicesWriteNoBlindEventsThroughSwitchesAndFaults(t *testing.T) {
	const deviceCount, stepCount = 4, 60
	cluster := startCluster(t)
	keys, random := []string{"j0", "j1", "j2", "j3"}, rand.New(rand.NewPCG(1, 2))
	var stores [deviceCount]*client.Store
	var topics [deviceCount]*client.Topics
	var options [deviceCount]client.Options
	for index := range stores {
		options[index].Storage = client.SQLite(newPath(t))
		stores[index] = openCounterStore(t, cluster.URLs(), options[index])
	}
	commitCount := 0
	for step := range stepCount {
		index := random.IntN(deviceCount)
		switch choice := random.IntN(8); {
		case step == stepCount/2:
			leaderIndex := cluster.FindLeader(storeID)
			cluster.Stop(leaderIndex)
			cluster.Restart(leaderIndex)
		case choice == 0:
			require.NoError(t, stores[index].Close())
			stores[index] = openCounterStore(t, cluster.URLs(), options[index])
		case choice < 5:
			if topics[index] = newTopics(keys[random.IntN(len(keys))], keys[random.IntN(len(keys))]); choice == 1 {
				topics[index] = nil
			}
			require.NoError(t, stores[index].SetTopics(t.Context(), topics[index]))
		default:
			require.NoError(t, stores[index].WaitUntilSynced(newContext(t)))
		}
		for _, store := range stores {
			_, err := store.CommitAtomic([]client.Event{newKeyedEvent("count", keys[random.IntN(len(keys))], keys[random.IntN(len(keys))])})
			if !errors.Is(err, client.ErrNotSubscribed) {
				require.NoError(t, err)
				commitCount++
			}
		}
	}
	for _, store := range stores {
		require.NoError(t, store.WaitUntilSynced(newContext(t)))
	}
	log, countByKey := readLogWithTopics(t, client.Server{URLs: cluster.URLs()}), map[string]int{}
	require.Len(t, log, commitCount)
	for _, event := range log {
		countByKey[event.ConflictKeys[0]]++
		require.Equal(t, strconv.Itoa(countByKey[event.ConflictKeys[0]]), string(event.Data))
		require.Len(t, event.Topics, 1)
	}
	for index, store := range stores {
		checkFilteredView(t, log, store, topics[index])
		view := readView(store)
		require.NoError(t, store.Close())
		require.Equal(t, view, readView(openCounterStore(t, nil, options[index])))
	}
}

func TestCommitNeedsFollowedKeys(t *testing.T) {
	t.Parallel()
	store := openCounterStore(t, nil, client.Options{Topics: &client.Topics{Names: []string{"j1"}, Prefixes: []string{"crew/"}}})
	require.Equal(t, &client.Topics{Names: []string{"j1"}, Prefixes: []string{"crew/"}}, store.Status().Topics)
	commit(t, store, newKeyedEvent("note", "j1", "j2"), newKeyedEvent("note", "crew/7"))
	for _, event := range []client.Event{newKeyedEvent("note", "j2"), newEvent("note", 1)} {
		_, err := store.CommitAll([]client.Event{newKeyedEvent("note", "j1"), event})
		require.ErrorIs(t, err, client.ErrNotSubscribed)
	}
	require.Equal(t, 2, store.Status().PendingCount)
	require.ErrorIs(t, store.SetTopics(t.Context(), newTopics("")), client.ErrInvalid)

	_, err := client.Open(client.Options{StoreID: storeID, Storage: client.InMemory(), Topics: newTopics("j1"), IsViewShared: true})
	require.ErrorIs(t, err, client.ErrInvalid)
	require.ErrorIs(t, openStore(t, nil, client.Options{IsViewShared: true}).SetTopics(t.Context(), newTopics("j1")), client.ErrInvalid)
}

// resettingConsumer holds the IDs of a stream's confirmed events.
type resettingConsumer struct {
	ids        []string
	cursor     string
	resetCount int
}

func (c *resettingConsumer) apply(message client.Message) {
	switch c.cursor = message.Cursor; message.Kind {
	case client.MessageReset:
		c.ids, c.resetCount = nil, c.resetCount+1
	case client.MessageConfirmed:
		c.ids = append(c.ids, message.Event.ID)
	}
}

func (c *resettingConsumer) readPages(t *testing.T, store *client.Store) {
	for isEnd := false; !isEnd; {
		page, err := store.ReadPage(newContext(t), client.PageOptions{After: c.cursor, Limit: 2})
		require.NoError(t, err)
		for _, message := range page.Messages {
			c.apply(message)
		}
		c.cursor, isEnd = page.Cursor, page.IsEnd
	}
}

func listIDs(events []client.LogEvent) (ids []string) {
	for _, event := range events {
		ids = append(ids, event.ID)
	}
	return ids
}

func TestStreamsResetAtEachSwitch(t *testing.T) {
	t.Parallel()
	urls := startNode(t)
	confirm(t, openCounterStore(t, urls, client.Options{}),
		newKeyedEvent("note", "j1"), newKeyedEvent("note", "j2"), newEvent("note", 1), newKeyedEvent("note", "j3", "j1"), newKeyedEvent("note", "j3"))
	log := readLogWithTopics(t, client.Server{URLs: urls})
	var callbackIDs []string
	store := openCounterStore(t, urls, client.Options{Topics: newTopics("j1"), OnConfirmed: func(records []client.Record) {
		for _, record := range records {
			callbackIDs = append(callbackIDs, record.ID)
		}
	}})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	messages := make(chan client.Message)
	var reader sync.WaitGroup
	ctx, cancel := context.WithCancel(newContext(t))
	defer reader.Wait()
	defer cancel()
	reader.Go(func() {
		defer close(messages)
		for message, err := range store.Stream(ctx, client.StreamOptions{IsLive: true}) {
			if err != nil {
				return
			}
			select {
			case messages <- message:
			case <-ctx.Done():
			}
		}
	})
	var live, paged resettingConsumer
	for switchCount, topics := range []*client.Topics{newTopics("j1"), newTopics("j1", "j2"), newTopics("j2"), nil, newTopics("j3")} {
		require.NoError(t, store.SetTopics(t.Context(), topics))
		checkFilteredView(t, log, store, topics)
		expectedIDs := listIDs(selectEvents(log, "", topics))
		for live.resetCount < switchCount || len(live.ids) < len(expectedIDs) {
			message, isOpen := <-messages
			require.True(t, isOpen)
			live.apply(message)
		}
		paged.readPages(t, store)
		require.Equal(t, [][]string{expectedIDs, expectedIDs}, [][]string{live.ids, paged.ids})
		require.Equal(t, switchCount, paged.resetCount)

		page, err := store.ReadPage(newContext(t), client.PageOptions{After: store.Status().Cursor.String()})
		require.NoError(t, err)
		require.Empty(t, page.Messages)
		page, err = store.ReadPage(newContext(t), client.PageOptions{Before: client.Head, Limit: 1})
		require.NoError(t, err)
		require.Equal(t, expectedIDs[len(expectedIDs)-1], page.Messages[0].Event.ID)
	}
	require.NoError(t, store.Close())
	require.Equal(t, listIDs(selectEvents(log, "", newTopics("j1"))), callbackIDs)

	page, err := newReader(t, client.Server{URLs: urls}).ReadPage(newContext(t), client.PageOptions{Before: client.Head, Topics: newTopics("j2")})
	require.NoError(t, err)
	require.Len(t, page.Messages, 2)
}

func TestRemovalAndNewReducerVersionNeedNoServer(t *testing.T) {
	t.Parallel()
	urls := startNode(t)
	confirm(t, openCounterStore(t, urls, client.Options{}), newKeyedEvent("count", "j1"), newKeyedEvent("count", "j2"))
	options := client.Options{Storage: client.SQLite(newPath(t)), Topics: newTopics("j1", "j2"), Reduce: func(client.Transaction, *client.Event) error { return nil }}
	store := openStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.NoError(t, store.Close())

	options.ReducerVersion, options.Topics = 2, newTopics("j2")
	store = openCounterStore(t, nil, options)
	waitForStatus(t, store, func(status client.Status) bool { return !status.IsViewOutdated && !status.IsChangingTopics })
	require.ElementsMatch(t, []string{"digest", "j2"}, slices.Collect(maps.Keys(readView(store))))
	require.NoError(t, store.Close())
	options.Topics = nil
	store = openCounterStore(t, nil, options)
	require.Len(t, store.RetainedEvents(), 1)
	require.Equal(t, newTopics("j2"), store.Status().Topics)
}

func TestFilteredDevicePassesMarkedEvents(t *testing.T) {
	t.Parallel()
	urls := startNode(t)
	writer := openCounterStore(t, urls, client.Options{})
	firstSeq := confirm(t, writer, newKeyedEvent("poison", "j1")).Seq
	confirm(t, writer, newKeyedEvent("poison", "j2"), newKeyedEvent("count", "j1"))
	store := openStore(t, urls, client.Options{Topics: newTopics("j1"), Reduce: func(transaction client.Transaction, event *client.Event) error {
		if event.Type == "poison" {
			return errors.New("poison")
		}
		return reduceCounter(transaction, event)
	}})
	waitForState(t, store, client.StateStopped)
	body := strings.NewReader(fmt.Sprintf(`{"store_id":%q,"seq":%d}`, storeID, firstSeq))
	request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, urls[0]+"/v1/admin/mark-event", body)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	waitForState(t, store, client.StateLive)

	// A failure in a switch keeps the old view, and ends with the request that caused it.
	require.NoError(t, store.SetTopics(t.Context(), newTopics("j1", "j2")))
	_, isReducerErr := errors.AsType[*client.ReducerError](store.WaitForTopics(newContext(t)))
	require.True(t, isReducerErr)
	require.Equal(t, "1", string(readView(store)["j1"]))
	require.NoError(t, store.SetTopics(t.Context(), newTopics("j1")))
	confirm(t, store, newKeyedEvent("count", "j1"))
}

func TestRevokedTopicKeepsItsPendingEvents(t *testing.T) {
	t.Parallel()
	config := auth.Config{Secret: []byte(strings.Repeat("test secret ", 4))}
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(c *node.Config) { c.Auth = config }}).URLs()
	var permitted atomic.Value
	permitted.Store([]string{"j1", "j2"})
	options := client.Options{ClientID: "phone", Storage: client.SQLite(newPath(t)), Topics: newTopics("j1", "j2")}
	options.Server.Token = func(context.Context) (string, error) {
		rule := auth.Rule{Right: auth.Topics, Store: storeID, EventTypes: auth.EventTypes{Prefixes: []string{""}}}
		rule.TopicNames = permitted.Load().([]string)
		return auth.Mint(config, auth.Grant{ExpiresAt: time.Now().Add(time.Hour), Permissions: auth.Permissions{Rules: []auth.Rule{rule}, ClientIDs: []string{"phone"}}})
	}
	store := openCounterStore(t, urls, options)
	confirm(t, store, newKeyedEvent("count", "j1"))

	// An event with another topic gets a new token, and so does an added topic.
	permitted.Store([]string{"j1", "j2", "j4"})
	confirm(t, store, newKeyedEvent("count", "j1", "j4"))
	permitted.Store([]string{"j1", "j2", "j3"})
	require.NoError(t, store.SetTopics(t.Context(), newTopics("j1", "j2", "j3")))
	require.NoError(t, store.WaitForTopics(newContext(t)))
	store.GoOffline()
	revoked := commit(t, store, newKeyedEvent("count", "j1", "j3"))
	commit(t, store, newKeyedEvent("count", "j2"))
	require.NoError(t, store.Close())

	permitted.Store([]string{"j2", "j3"})
	outcomes := make(chan client.Outcome, 2)
	options.Topics, options.OnOutcome = nil, func(outcome client.Outcome) { outcomes <- outcome }
	store = openCounterStore(t, urls, options)
	status := waitForState(t, store, client.StateUnauthenticated)
	require.ErrorContains(t, status.LastError, "topic_forbidden")
	require.Equal(t, 2, status.PendingCount)

	shown, err := store.ReadPage(newContext(t), client.PageOptions{After: client.Head, IncludePending: true})
	require.NoError(t, err)

	require.NoError(t, store.SetTopics(t.Context(), newTopics("j3")))
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.Equal(t, []client.OutcomeKind{client.Refused, client.Confirmed}, []client.OutcomeKind{(<-outcomes).Kind, (<-outcomes).Kind})
	require.NoError(t, store.Close())
	store = openCounterStore(t, nil, options)
	require.Equal(t, []string{revoked.ID}, listUnresolvedIDs(store))
	require.Equal(t, []string{"j3"}, store.UnresolvedEvents()[0].Event.Topics)
	var stream timeline
	for message, err := range store.Stream(newContext(t), client.StreamOptions{After: shown.Cursor, IncludePending: true}) {
		require.NoError(t, err)
		stream.kinds = append(stream.kinds, message.Kind)
	}
	require.Contains(t, stream.kinds, client.MessageRefused)
}

func TestRecoveryKeepsTopics(t *testing.T) {
	t.Parallel()
	for _, topics := range []*client.Topics{nil, newTopics("j1")} {
		options := client.Options{Storage: client.SQLite(newPath(t)), Topics: topics, Reduce: reduceCounter}
		store := openStore(t, startNode(t), options)
		confirm(t, store, newKeyedEvent("note", "j1", "j2"))
		require.NoError(t, store.Close())

		urls := startNode(t)
		store = recoverStore(t, urls, options)
		require.NoError(t, store.WaitUntilSynced(newContext(t)))
		log := readLogWithTopics(t, client.Server{URLs: urls})
		require.Len(t, log, 1)
		require.Equal(t, []string{"j2"}, log[0].Topics)
		require.NoError(t, store.Close())
		checkFilteredView(t, log, openStore(t, urls, options), topics)
	}
}
