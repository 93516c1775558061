package httpapi_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
)

// generateTopicEvents gives each job a few events far apart, so that most blocks lack it.
func generateTopicEvents(eventCount int) []eventlog.Event {
	events := generateEvents(eventCount)
	for index := range events {
		switch event, job := &events[index], []string{fmt.Sprint("job/", index%2999)}; {
		case index%7000 == 5:
			event.ConflictKeys = nil
		case index%3 == 0:
			event.ConflictKeys = job
		default:
			event.ConflictKeys, event.Topics = eventlog.Scope{}, job
		}
	}
	return events
}

func newSubscription(t *testing.T, names, prefixes []string) *eventlog.Subscription {
	subscription, err := eventlog.NewSubscription(names, prefixes, []string{phoneID})
	require.NoError(t, err)
	return subscription
}

func selectSubscribedEvents(events []eventlog.Event, subscription *eventlog.Subscription) []eventlog.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event eventlog.Event) bool { return !subscription.Selects(&event) })
}

func TestEveryReadReturnsTopicsAndAppliesASubscription(t *testing.T) {
	f := startFaultFreeFixture(t, 3, nil)
	events, importCount := generateTopicEvents(21_040), 20_980
	require.NoError(t, f.importEvents(0, events[:importCount]))
	require.NoError(t, f.pushEvents(events[importCount:importCount+10]))
	subscriptions := []*eventlog.Subscription{newSubscription(t, []string{"job/7", "job/20"}, nil), newSubscription(t, nil, []string{"job/1"})}
	var devices []*filteredDevice
	for index, subscription := range subscriptions {
		devices = append(devices, f.connectFiltered(index, subscription, &wire.Hello{}))
		devices[index].waitUntilLive()
	}
	require.NoError(t, f.pushEvents(events[importCount+10:]))

	requireEvents(t, events, f.readBlocks(f.client, apiwire.Query{}))
	requireEvents(t, events[importCount-5:], f.readPages(apiwire.Query{AfterSeq: new(uint64(importCount - 5))}))
	for index, subscription := range subscriptions {
		expected, device := selectSubscribedEvents(events, subscription), devices[index]
		device.waitForSeq(uint64(len(events)))
		requireEvents(t, expected, device.events)
		requireEvents(t, expected, f.readPages(apiwire.Query{Subscription: subscription}))
		requireEvents(t, expected, f.readStream(apiwire.Query{Subscription: subscription}))
		backward := f.readPages(apiwire.Query{Subscription: subscription, IsBackward: true})
		slices.Reverse(backward)
		requireEvents(t, expected, backward)

		// The device's cursor is valid over HTTP and on another node.
		require.Empty(t, f.readPages(apiwire.Query{Subscription: subscription, Cursor: &device.cursor}))
		f.connectFiltered(2, subscription, &wire.Hello{CursorSeq: device.cursor.Seq, CursorHash: device.cursor.Hash}).waitUntilLive()
	}
}

func TestFilteredDeviceContinuesAfterALeaderChange(t *testing.T) {
	f := startFixture(t, 3, nil)
	events, subscription, leaderIndex := generateTopicEvents(30), newSubscription(t, nil, []string{"job/1"}), f.FindLeader(storeID)
	device := f.connectFiltered((leaderIndex+1)%3, subscription, &wire.Hello{})
	device.waitUntilLive()
	require.NoError(t, f.pushEvents(events[:14]))
	f.Stop(leaderIndex)
	require.NoError(t, f.pushEvents(events[14:]))
	device.waitForSeq(30)
	requireEvents(t, selectSubscribedEvents(events, subscription), device.events)
}

func TestCursorIsValidOnlyWithItsSubscription(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.importEvents(0, generateTopicEvents(20)))
	subscription := newSubscription(t, []string{"job/1"}, nil)
	page, err := f.client.ReadPage(f.ctx, storeID, apiwire.Query{Subscription: subscription, IsSigned: true})
	require.NoError(t, err)
	head := f.readSignedHead().Cursor
	require.Equal(t, subscription.MaskCursor(head), page.Cursor)
	require.Contains(t, f.send(http.MethodGet, "/v1/stores/crew/head?signed=true&topic=job/1&author=phone", "").body, `"`+page.Cursor.String()+`"`)

	for _, other := range []*eventlog.Subscription{nil, newSubscription(t, []string{"job/1", "job/2"}, nil)} {
		query := apiwire.Query{Subscription: other, Cursor: &page.Cursor}
		f.requireError(f.send(http.MethodGet, eventsPath+"?"+query.Encode().Encode(), ""), http.StatusConflict, wire.CodeHistoryMismatch)
		require.Equal(t, wire.CodeHistoryMismatch, f.connectFiltered(0, other, &wire.Hello{CursorSeq: head.Seq, CursorHash: page.Cursor.Hash}).waitForErrorCode())
	}

	push := apiwire.Push{ClientID: phoneID, BaseCursor: &eventlog.SignedCursor{Cursor: page.Cursor}}
	sendPush := func(keys eventlog.Scope, topics ...string) reply {
		push.Events = []eventlog.Event{{ID: "a", Type: "noted", Data: []byte("1"), ConflictKeys: keys, Topics: topics}}
		return f.send(http.MethodPost, eventsPath, string(push.EncodeBody()))
	}
	f.requireError(sendPush(eventlog.Scope{"job/2"}), http.StatusConflict, wire.CodeHistoryMismatch)
	require.Contains(t, f.requireError(sendPush(nil, "job/2"), http.StatusBadRequest, wire.CodeInvalidRequest).Message, "topics requires conflict_keys")
	push.Subscription = subscription
	require.Contains(t, f.requireError(sendPush(eventlog.Scope{"job/2"}), http.StatusBadRequest, wire.CodeInvalidRequest).Message, `"job/2" is not in`)
	require.Contains(t, f.requireError(sendPush(nil), http.StatusBadRequest, wire.CodeInvalidRequest).Message, "whole store")
	require.Contains(t, sendPush(eventlog.Scope{"job/1"}, "job/2").body, `"seq":21,"duplicate":false`)
	require.Contains(t, sendPush(eventlog.Scope{"job/1"}, "job/2").body, `"seq":21,"duplicate":true`)
	f.requireError(sendPush(eventlog.Scope{"job/1"}, "job/3"), http.StatusConflict, wire.CodeEventIDConflict)
}

func TestBackfillEndsAtTheDevicesCursor(t *testing.T) {
	f := startFixture(t, 1, nil)
	events := generateTopicEvents(4000)
	require.NoError(t, f.importEvents(0, events[:3100]))
	active, added := newSubscription(t, []string{"job/1"}, nil), newSubscription(t, []string{"job/50", "job/150"}, nil)
	device := f.connectFiltered(0, active, &wire.Hello{})
	device.waitUntilLive()
	require.NoError(t, f.importEvents(3100, events[3100:]))

	backfill := f.connectFiltered(0, added, &wire.Hello{BackfillEndSeq: device.cursor.Seq})
	backfill.waitForSeq(3100)
	requireEvents(t, selectSubscribedEvents(events[:3100], added), backfill.events)
	require.Equal(t, device.cursor, active.RebindCursor(backfill.cursor, added))
	backfill.pushVersions(1, newVersion(0, "a", eventlog.Scope{}))
	restart := backfill.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetRestart().GetChain() == 1 }).GetRestart()
	require.Equal(t, wire.CodeForbidden, restart.GetCode())
	require.EqualValues(t, 3100, backfill.cursor.Seq)

	// The import has reset the feed, so the live device returns to the log.
	device.waitForSeq(4000)
	requireEvents(t, selectSubscribedEvents(events, active), device.events)
	require.Equal(t, wire.CodeHistoryMismatch, f.connectFiltered(0, added, &wire.Hello{BackfillEndSeq: 4001}).waitForErrorCode())
	require.Equal(t, wire.CodeInvalidRequest, f.connectFiltered(0, nil, &wire.Hello{BackfillEndSeq: 1}).waitForErrorCode())
}

func TestExcerptThatEndsInsideACommitIsPartial(t *testing.T) {
	f := startFixture(t, 1, nil)
	push := apiwire.Push{ClientID: "other"}
	for index := range 5 {
		data := fmt.Appendf(nil, "%q", strings.Repeat("x", 600<<10))
		push.Events = append(push.Events, eventlog.Event{ID: fmt.Sprint(index), Type: "noted", Data: data, ConflictKeys: eventlog.Scope{"job/1"}})
	}
	_, err := f.client.Push(f.ctx, storeID, push)
	require.NoError(t, err)
	device, excerptCount := f.connectFiltered(0, newSubscription(t, []string{"job/1"}, nil), &wire.Hello{}), 0
	device.receiveUntil(func(message *wire.ServerMessage) bool {
		if message.GetExcerpt() != nil {
			excerptCount++
			require.Equal(t, device.cursor.Seq < 5, device.header.GetIsPartial())
		}
		return device.cursor.Seq == 5
	})
	require.Len(t, device.events, 5)
	require.Equal(t, 3, excerptCount)
}

func TestExcerptsOfAnImportedLogEndBetweenAtomicCommits(t *testing.T) {
	f := startFixture(t, 1, nil)
	const groupEventCount = 7
	var events []eventlog.Event
	for index := range 400 * groupEventCount {
		id := eventlog.FormatGeneratedID("abcdefghijk", int64(eventlog.MinRunCounter+1+index+index/groupEventCount))
		data, keys := fmt.Appendf(nil, `"%01000d"`, index), eventlog.Scope{fmt.Sprint("job/", index%2)}
		events = append(events, eventlog.Event{Seq: uint64(index + 1), ClientID: "other", ID: id, Type: "noted", Data: data, ConflictKeys: keys})
	}
	require.NoError(t, f.importEvents(0, events))
	subscription, endSeqs := newSubscription(t, []string{"job/1"}, nil), map[uint64]bool{}
	device := f.connectFiltered(0, subscription, &wire.Hello{})
	device.receiveUntil(func(*wire.ServerMessage) bool {
		require.False(t, device.header.GetIsPartial())
		require.Zero(t, device.cursor.Seq%groupEventCount)
		endSeqs[device.cursor.Seq] = true
		return device.cursor.Seq == uint64(len(events))
	})
	require.Greater(t, len(endSeqs), 3)
	requireEvents(t, selectSubscribedEvents(events, subscription), device.events)
}

func TestFilteredDeviceReplaysOnTheLogAndCannotWriteBlindly(t *testing.T) {
	f := startFaultFreeFixture(t, 3, nil)
	device := f.connectFiltered((f.FindLeader(storeID)+1)%3, newSubscription(t, []string{"job/1"}, nil), &wire.Hello{})
	device.waitUntilLive()
	var events []eventlog.Event
	for index, key := range []string{"job/1", "job/2"} {
		events = append(events, eventlog.Event{Seq: uint64(index + 1), ClientID: "other", ID: key, Type: "noted", Data: []byte("1"), ConflictKeys: eventlog.Scope{key}})
	}
	require.NoError(t, f.pushEvents(events))

	device.pushVersions(1, newVersion(0, "a", eventlog.Scope{"job/1"}, "crew/1"))
	offer := device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetOffer() != nil }).GetOffer()
	require.EqualValues(t, 2, offer.GetMinSeq())
	require.EqualValues(t, 2, device.cursor.Seq, "the cursor has passed the skipped event")
	replay := &wire.Replay{
		Chain: 1, Term: offer.GetTerm(), OfferNumber: offer.GetNumber(), BaseSeq: 2, Versions: []*wire.Version{newVersion(0, "a", eventlog.Scope{"job/1"}, "crew/2")},
	}
	device.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: replay}})
	device.waitForSeq(3)
	require.Len(t, device.events, 2)
	require.Equal(t, []string{"crew/2"}, device.events[1].Topics)

	widened := newVersion(0, "d", eventlog.Scope{"job/1"})
	widened.OriginalScope = wire.EncodeScope(nil)
	for index, versions := range [][]*wire.Version{
		{newVersion(0, "b", nil)},
		{newVersion(0, "c", eventlog.Scope{"job/1", "job/2"})},
		{widened},
		{newVersion(wire.SuccessorFlag, "e", eventlog.Scope{}, "job/1"), newVersion(1, "f", eventlog.Scope{"job/2"})},
	} {
		device.pushVersions(uint64(index+2), versions...)
		dropped := device.waitForDropped()
		require.Len(t, dropped.GetEventIds(), len(versions))
		require.Regexp(t, "whole store|not in the author's subscription", dropped.GetRefusal())
	}
	require.EqualValues(t, 3, f.readSignedHead().Seq)
}

func TestTokenLimitsTopics(t *testing.T) {
	f := startAuthenticatedFixture(t)
	events := generateTopicEvents(40)
	require.NoError(t, f.importEvents(0, events))
	mintLimited := func(names ...string) string {
		return mintToken(t, authConfig, time.Hour, auth.Permissions{ClientIDs: []string{phoneID}, Rules: []auth.Rule{{
			Right: auth.Topics, StorePrefix: new("cr"), EventTypes: auth.EventTypes{Prefixes: []string{""}},
			TopicLimit: auth.TopicLimit{TopicNames: names, TopicPrefixes: []string{"job/3"}},
		}}})
	}
	token := mintLimited("job/1")
	sendLimited := func(method, path, body string) reply {
		return f.send(method, path, body, "Authorization", "Bearer "+token)
	}
	for _, resource := range []string{"events", "stream", "head"} {
		for _, query := range []string{"", "topic=job/1&topic=job/2", "topic_prefix=job/", "topic_prefix=job/1", "topic=job/1&author=device-1"} {
			f.requireError(sendLimited(http.MethodGet, "/v1/stores/crew/"+resource+"?"+query, ""), http.StatusForbidden, wire.CodeTopicForbidden)
		}
	}
	for _, path := range []string{"/crew/blocks", "/crew/next-block", "/crew/blocks/x", "/crew/snapshots/1", "/crew/authors/x", "/other/events?topic=job/1", "?prefix=cr"} {
		f.requireError(sendLimited(http.MethodGet, "/v1/stores"+path, ""), http.StatusForbidden, wire.CodeForbidden)
	}
	require.Equal(t, wire.CodeTopicForbidden, f.connectFiltered(0, nil, &wire.Hello{Token: token}).waitForErrorCode())
	refused := f.connectFiltered(0, newSubscription(t, []string{"job/1", "job/2", "job/4"}, nil), &wire.Hello{Token: token}).receiveMessage().GetError()
	require.Equal(t, wire.CodeTopicForbidden, refused.GetCode())
	require.Equal(t, []string{"job/2", "job/4"}, refused.GetForbiddenTopics())

	subscription := newSubscription(t, []string{"job/1"}, []string{"job/33"})
	f.client = f.newClient(apiclient.Config{URLs: f.URLs(), GetToken: func(context.Context) (string, error) { return token, nil }})
	requireEvents(t, selectSubscribedEvents(events, subscription), f.readPages(apiwire.Query{Subscription: subscription}))
	for index, fields := range []string{``, `,"conflict_keys":["job/2"]`, `,"conflict_keys":[],"topics":["job/1","job/2"]`} {
		body := fmt.Sprintf(`{"client_id":"phone","base_seq":40,"events":[{"id":"h%d","type":"noted","data":1%s}]}`, index, fields)
		f.requireError(sendLimited(http.MethodPost, eventsPath, body), http.StatusForbidden, wire.CodeEventRefused)
	}

	require.Contains(t, sendLimited(http.MethodPost, "/v1/stores/crew/drops", `{"client_id":"phone","ids":["h0"]}`).body, `"id":"h0"`)
	for _, body := range []string{`{"ids":["h0"]}`, `{"client_id":"device-1","ids":["h0"]}`} {
		f.requireError(sendLimited(http.MethodPost, "/v1/stores/crew/drops", body), http.StatusForbidden, wire.CodeTopicForbidden)
	}
	f.requireError(sendLimited(http.MethodPost, "/v1/stores/crew/outcomes", `{"client_id":"phone","ids":["h0"]}`), http.StatusForbidden, wire.CodeForbidden)

	device := f.connectFiltered(0, subscription, &wire.Hello{Token: token})
	device.waitUntilLive()
	device.pushVersions(1, newVersion(0, "a", eventlog.Scope{"job/1"}, "job/30"), newVersion(1, "b", eventlog.Scope{}, "job/2"))
	require.Equal(t, `token has no right to write the topic or conflict key "job/2"`, device.waitForDropped().GetRefusal())
	require.Equal(t, "a", device.events[len(device.events)-1].ID)
	device.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_RefreshToken{RefreshToken: &wire.RefreshToken{Token: mintLimited()}}})
	require.Equal(t, wire.CodeTopicForbidden, device.waitForErrorCode())
}
