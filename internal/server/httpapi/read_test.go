package httpapi_test

import (
	"bufio"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func selectEvents(events []eventlog.Event, isSelected func(eventlog.Event) bool) []eventlog.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event eventlog.Event) bool { return !isSelected(event) })
}

func TestReadRangesAndFilters(t *testing.T) {
	f := startFaultFreeFixture(t, 3, nil)
	events := f.fillStore(1600)
	for _, bounds := range [][2]uint64{{0, 1600}, {3, 4}, {490, 1590}, {1595, 1600}, {1600, 1600}} {
		forward := apiwire.Query{AfterSeq: &bounds[0], UntilSeq: &bounds[1]}
		expected := slices.Clone(events[bounds[0]:bounds[1]])
		requireEvents(t, expected, f.readStream(forward))
		requireEvents(t, expected, f.readBlocks(f.client, forward))
		forward.Limit = 333
		requireEvents(t, expected, f.readPages(forward))
		slices.Reverse(expected)
		requireEvents(t, expected, f.readPages(apiwire.Query{IsBackward: true, AfterSeq: &bounds[1], UntilSeq: &bounds[0], Limit: 333}))
	}

	filter := apiwire.Filter{Types: []string{"type-1", "type-2"}, ClientIDs: []string{"device-0"}, ConflictKeys: []string{"job/1"}}
	expected := selectEvents(events, func(event eventlog.Event) bool {
		return (event.Seq%7 == 1 || event.Seq%7 == 2) && event.Seq%3 == 0 && (event.Seq%5 == 2 || event.Seq%5 == 3)
	})
	requireEvents(t, expected, f.readPages(apiwire.Query{Filter: filter, Limit: 7}))
	requireEvents(t, expected, f.readStream(apiwire.Query{Filter: filter}))
	slices.Reverse(expected)
	requireEvents(t, expected, f.readPages(apiwire.Query{Filter: filter, Limit: 7, IsBackward: true}))

	backward, err := f.client.ReadPage(f.ctx, storeID, apiwire.Query{IsBackward: true, Limit: 100})
	require.NoError(t, err)
	forward, err := f.client.ReadPage(f.ctx, storeID, apiwire.Query{}.ResumeAt(backward.Cursor))
	require.NoError(t, err)
	slices.Reverse(backward.Events)
	assert.Equal(t, forward.Events, backward.Events, "both directions give an event the same cursor")
}

func TestUnknownParametersAreRefused(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, request := range []string{
		"GET events?after=1", "GET events?signals=true", "GET stream?limit=1", "GET stream?direction=backward", "GET stream?local=true", "GET head?type=a",
		"GET blocks?type=a", "GET next-block?direction=backward", "GET blocks/x?cursor=x", "POST events?waitForTurn=true", "POST import?after_seq=1",
	} {
		method, resource, _ := strings.Cut(request, " ")
		err := f.client.CallJSON(f.ctx, method, apiclient.FormatStorePath(storeID, resource), nil, nil)
		assert.True(t, apiwire.HasCode(err, wire.CodeInvalidRequest), request)
		assert.ErrorContains(t, err, "unknown parameter", request)
	}
}

func TestFilteredPageBoundsItsScan(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.importEvents(0, generateEvents(10_000)))
	for _, isBackward := range []bool{false, true} {
		page, err := f.client.ReadPage(f.ctx, storeID, apiwire.Query{IsBackward: isBackward, Filter: apiwire.Filter{Types: []string{"absent"}}})
		require.NoError(t, err)
		assert.Empty(t, page.Events)
		assert.True(t, page.HasMore && page.Cursor.Seq > 0 && page.Cursor.Seq < 10_000, "%+v", page.PageEnd)
	}
}

func TestPageWaitsForMatchingEvent(t *testing.T) {
	f := startFixture(t, 1, nil)
	query := apiwire.Query{Wait: 20 * time.Millisecond, Filter: apiwire.Filter{Types: []string{"type-5"}}}
	page, err := f.client.ReadPage(f.ctx, storeID, query)
	require.NoError(t, err)
	require.Empty(t, page.Events)

	events := generateEvents(5)
	var writer errgroup.Group
	writer.Go(func() error { return f.pushEvents(events) })
	query.Wait = apiwire.MaxWait
	page, err = f.client.ReadPage(f.ctx, storeID, query.ResumeAt(page.Cursor))
	require.NoError(t, err)
	require.NoError(t, writer.Wait())
	require.Len(t, page.Events, 1)
	assert.Positive(t, page.Events[0].CommitTimeMs)
	assert.Equal(t, apiwire.Event{Event: events[4], Cursor: page.Cursor, CommitTimeMs: page.Events[0].CommitTimeMs}, page.Events[0])
}

func TestPositionsOfAnotherHistory(t *testing.T) {
	f := startFixture(t, 1, nil)
	events := f.fillStore(100)
	computeCursor := func(storeID string, events []eventlog.Event) eventlog.Cursor {
		cursor := eventlog.StartCursor(storeID)
		for index := range events {
			cursor = cursor.Advance(eventlog.AppendRecord(nil, &events[index]), 1)
		}
		return cursor
	}
	require.Len(t, f.readPages(apiwire.Query{}.ResumeAt(computeCursor(storeID, events[:60]))), 40)
	mismatches := []reply{f.send(http.MethodGet, eventsPath+"?after_seq=101", ""), f.send(http.MethodGet, "/v1/stores/crew/blocks?until_seq=101", "")}
	for _, cursor := range []eventlog.Cursor{
		computeCursor("other", nil), computeCursor("other", events), computeCursor(storeID, events[1:60]), computeCursor(storeID, generateEvents(120)),
	} {
		for _, resource := range []string{"events?cursor=", "events?direction=backward&cursor=", "stream?cursor=", "blocks?cursor=", "next-block?cursor=", "blocks/"} {
			mismatches = append(mismatches, f.send(http.MethodGet, "/v1/stores/crew/"+resource+cursor.String(), ""))
		}
		mismatches = append(mismatches,
			f.send(http.MethodGet, "/v1/stores/crew/stream", "", "Last-Event-ID", cursor.String()),
			f.send(http.MethodPost, eventsPath, fmt.Sprintf(`{"client_id":"c","base_cursor":%q,"events":[{"id":"a","type":"t","data":1,"conflict_keys":[]}]}`, cursor)))
	}
	for _, mismatch := range mismatches {
		f.requireError(mismatch, http.StatusConflict, wire.CodeHistoryMismatch)
	}
}

func TestPlainStreamHasOnlyEvents(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.Equal(t, http.StatusOK, f.push("c", 0, "a").status)
	first, err := f.client.ReadHead(f.ctx, storeID)
	require.NoError(t, err)
	response := f.open(http.MethodGet, "/v1/stores/crew/stream?after_seq=0&until_seq=2", "", "Last-Event-ID", first.String(), "Accept", apiwire.StreamContentType)
	defer response.Body.Close()
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	body := bufio.NewReader(response.Body)
	for line := ""; !strings.HasPrefix(line, ": caught_up"); {
		line, err = body.ReadString('\n')
		require.NoError(t, err)
		require.True(t, line == "\n" || line[0] == ':', line)
	}

	pushed := f.send(http.MethodPost, eventsPath, "{\"client_id\":\"c\",\"base_seq\":1,\"events\":[{\"id\":\"b\",\"type\":\"t\",\"data\":[\n 1]}]}")
	require.Equal(t, http.StatusOK, pushed.status)
	second := f.readSignedHead()
	rest, err := io.ReadAll(body)
	require.NoError(t, err)
	expected := fmt.Sprintf("\nid: %s\ndata: {\"seq\":2,\"client_id\":\"c\",\"id\":\"b\",\"type\":\"t\",\"data\":[\ndata:  1]}\n\n", second)
	assert.Equal(t, expected, strings.ReplaceAll(removeCommitTimes(string(rest)), ": keep-alive\n\n", ""))
	assert.Equal(t, http.StatusNoContent, f.send(http.MethodGet, "/v1/stores/crew/stream?until_seq=2", "", "Last-Event-ID", second.String()).status)

	refusal := f.requireError(f.send(http.MethodGet, "/v1/stores/crew/stream?from=head", "", "Accept", apiwire.StreamContentType), http.StatusBadRequest, wire.CodeInvalidRequest)
	assert.Contains(t, refusal.Message, "/head and pass its cursor")
}

func TestIdleStreamSendsKeepAlives(t *testing.T) {
	f := startFixture(t, 1, nil)
	response := f.open(http.MethodGet, "/v1/stores/crew/stream", "")
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Text() != ": keep-alive"; {
		require.True(t, lines.Scan(), "%v", lines.Err())
	}
}

// Every cursor that a filtered reader gets, also as it turns live, resumes exactly.
func TestFilteredStreamResumesFromEveryCursor(t *testing.T) {
	f := startFaultFreeFixture(t, 3, nil)
	events := generateEvents(1300)
	require.NoError(t, f.importEvents(0, events[:1200]))
	var writer errgroup.Group
	writer.Go(func() error { return f.pushEvents(events[1200:]) })

	query := apiwire.Query{UntilSeq: new(uint64(1300)), Filter: apiwire.Filter{Types: []string{"type-1"}, ClientIDs: []string{"device-1"}}}
	expected := selectEvents(events, func(event eventlog.Event) bool { return event.Seq%21 == 1 })
	var messages []apiwire.Message
	for message, err := range f.client.Stream(f.ctx, storeID, query) {
		require.NoError(t, err)
		messages = append(messages, message)
	}
	require.NoError(t, writer.Wait())
	var previousSeq uint64
	for index, message := range messages {
		require.GreaterOrEqual(t, message.Cursor.Seq, previousSeq)
		if previousSeq = message.Cursor.Seq; message.Kind == apiwire.KindEvent {
			require.Equal(t, expected[0], message.Event)
			expected = expected[1:]
		}
		f.client = f.newClient(apiclient.Config{URLs: []string{f.URL(index % 3)}})
		requireEvents(t, expected, f.readStream(query.ResumeAt(message.Cursor)))
	}
	assert.Empty(t, expected)
}

func TestStreamSurvivesFaults(t *testing.T) {
	f := startFixture(t, 3, nil)
	events := generateEvents(30)
	// On a busy machine the stream may leave its first node before any fault.
	var streamNodeIndex int
	transport := &http.Transport{Proxy: func(request *http.Request) (*url.URL, error) {
		streamNodeIndex = slices.Index(f.URLs(), "http://"+request.URL.Host)
		return nil, nil
	}}
	reader := f.newClient(apiclient.Config{URLs: f.URLs(), HTTPClient: &http.Client{Transport: transport}})
	readNext, stop := iter.Pull2(reader.Stream(f.ctx, storeID, apiwire.Query{}))
	defer stop()
	var received []eventlog.Event
	readUntil := func(kind apiwire.Kind, minSeq uint64) {
		for {
			message, err, _ := readNext()
			require.NoError(t, err)
			if message.Kind == apiwire.KindEvent {
				received = append(received, message.Event)
			}
			if message.Kind == kind && message.Cursor.Seq >= minSeq {
				return
			}
		}
	}
	readUntil(apiwire.KindCaughtUp, 0)
	require.NoError(t, f.pushEvents(events[:10]))
	readUntil(apiwire.KindEvent, 10)

	f.Isolate(streamNodeIndex)
	require.NoError(t, f.pushEvents(events[10:20]))
	readUntil(apiwire.KindStale, 10)
	readUntil(apiwire.KindCaughtUp, 20)

	f.Heal()
	f.WaitUntilReady()
	f.Stop(streamNodeIndex)
	require.NoError(t, f.pushEvents(events[20:]))
	readUntil(apiwire.KindEvent, 30)
	requireEvents(t, events, received)
}

func TestSealedBlocksAreCacheable(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.fillStore(1200)
	redirect := f.send(http.MethodGet, "/v1/stores/crew/next-block?after_seq=3", "")
	require.Equal(t, http.StatusTemporaryRedirect, redirect.status)
	assert.Equal(t, "no-store", redirect.header.Get("Cache-Control"))

	path := "/v1/stores/crew/" + redirect.header.Get("Location")
	whole := f.send(http.MethodGet, path, "")
	assert.Equal(t, "private, max-age=31536000, immutable", whole.header.Get("Cache-Control"))
	block, err := apiwire.ReadBlock(bufio.NewReader(strings.NewReader(whole.body)), eventlog.MaxPlainSize)
	require.NoError(t, err)
	assert.True(t, block.IsCompressed && block.Start.Seq == 0 && strings.Contains(path, "/blocks/"+block.End.String()+"?generation="))

	part := f.send(http.MethodGet, path, "", "Range", "bytes=100-", "If-Range", whole.header.Get("ETag"))
	assert.Equal(t, http.StatusPartialContent, part.status)
	assert.Equal(t, whole.body[100:], part.body)

	outdated := f.send(http.MethodGet, "/v1/stores/crew/blocks/"+block.End.String()+"?generation=1", "")
	require.Equal(t, http.StatusTemporaryRedirect, outdated.status)
	assert.Equal(t, "no-store", outdated.header.Get("Cache-Control"))
	assert.Equal(t, path, strings.Replace(outdated.header.Get("Location"), "./", "/v1/stores/crew/blocks/", 1))

	tail := f.send(http.MethodGet, "/v1/stores/crew/next-block?after_seq=1199", "")
	assert.Equal(t, http.StatusOK, tail.status)
	assert.Equal(t, "no-store", tail.header.Get("Cache-Control"))
	assert.Equal(t, http.StatusNoContent, f.send(http.MethodGet, "/v1/stores/crew/next-block?from=head", "").status)
	inside, err := block.SliceUntil(3)
	require.NoError(t, err)
	f.requireError(f.send(http.MethodGet, "/v1/stores/crew/blocks/"+inside.End.String(), ""), http.StatusNotFound, apiwire.CodeNotFound)
}

func TestLocalReadsUseOnlyTheOwnReplica(t *testing.T) {
	f := startFixture(t, 4, nil)
	events := f.fillStore(700)
	replicaCount := 0
	for index := range 4 {
		local := f.newClient(apiclient.Config{URLs: []string{f.URL(index)}})
		query := apiwire.Query{IsLocal: true}
		if _, err := local.ReadPage(f.ctx, storeID, query); err != nil {
			require.ErrorIs(t, err, apiwire.ErrNoReplica)
			requireEvents(t, events, f.readBlocks(local, apiwire.Query{}))
			continue
		}
		f.WaitUntil(func(ctx context.Context) error {
			_, err := local.ReadPage(ctx, storeID, apiwire.Query{IsLocal: true, AfterSeq: new(uint64(700))})
			return err
		})
		f.Isolate(index)
		requireEvents(t, events, f.readBlocks(local, query))
		f.Heal()
		replicaCount++
	}
	assert.Equal(t, 3, replicaCount)
}

var commitTimePattern = regexp.MustCompile(`,"committed_at":"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z"`)

func removeCommitTimes(text string) string { return commitTimePattern.ReplaceAllString(text, "") }

func TestBackwardPageIsCompressedOnRequest(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.fillStore(100)
	plain := f.send(http.MethodGet, eventsPath+"?direction=backward", "", "Accept-Encoding", "gzip;q=0")
	require.Empty(t, plain.header.Get("Content-Encoding"))
	compressed := f.send(http.MethodGet, eventsPath+"?direction=backward", "", "Accept-Encoding", "br, gzip")
	require.Equal(t, "gzip", compressed.header.Get("Content-Encoding"))
	reader, err := gzip.NewReader(strings.NewReader(compressed.body))
	require.NoError(t, err)
	body, err := io.ReadAll(reader)
	require.NoError(t, err)
	assert.Equal(t, plain.body, string(body))
}
