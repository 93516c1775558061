package httpapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
)

const (
	storeID    = "crew"
	eventsPath = "/v1/stores/crew/events"
)

// fixture is a cluster of real nodes with a client of all of them.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *apiclient.Client
}

func startFixture(t *testing.T, nodeCount int, configure func(*node.Config)) *fixture {
	return startFixtureWithOptions(t, testcluster.Options{NodeCount: nodeCount, Configure: configure})
}

// startFaultFreeFixture is for a test of several nodes that injects no fault and does not repeat a request after a 503.
func startFaultFreeFixture(t *testing.T, nodeCount int, configure func(*node.Config)) *fixture {
	return startFixtureWithOptions(t, testcluster.Options{NodeCount: nodeCount, Configure: configure, IsFaultFree: true})
}

func startFixtureWithOptions(t *testing.T, options testcluster.Options) *fixture {
	t.Parallel()
	return startSerialFixture(t, options)
}

// startSerialFixture is for a test that must use a turn within 1 s, which the parallel tests can delay for longer.
func startSerialFixture(t *testing.T, options testcluster.Options) *fixture {
	options.PartitionCount, options.IsInMemory = 2, true
	f := &fixture{t: t, Cluster: testcluster.Start(t, options)}
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	t.Cleanup(cancel)
	f.client = f.newClient(apiclient.Config{URLs: f.URLs()})
	return f
}

func (f *fixture) newClient(config apiclient.Config) *apiclient.Client {
	config.RetryTimeout = testcluster.Timeout
	client, err := apiclient.New(config)
	require.NoError(f.t, err)
	return client
}

// open sends a request to the first node, without following redirects. headers holds names and values.
func (f *fixture) open(method, path, body string, headers ...string) *http.Response {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.ctx, method, f.URL(0)+path, strings.NewReader(body))
	require.NoError(f.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(f.t, err)
	return response
}

type reply struct {
	status int
	header http.Header
	body   string
}

func (f *fixture) send(method, path, body string, headers ...string) reply {
	f.t.Helper()
	response := f.open(method, path, body, headers...)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return reply{response.StatusCode, response.Header, string(content)}
}

func (f *fixture) readSignedHead() eventlog.SignedCursor {
	f.t.Helper()
	var head apiwire.SignedPosition
	require.NoError(f.t, json.Unmarshal([]byte(f.send(http.MethodGet, "/v1/stores/crew/head?signed=true", "").body), &head))
	require.True(f.t, head.Cursor.IsSigned())
	return head.Cursor
}

func (f *fixture) requireError(actual reply, status int, code string) apiwire.Error {
	f.t.Helper()
	require.Equal(f.t, status, actual.status, actual.body)
	var body apiwire.ErrorResponse
	require.NoError(f.t, json.Unmarshal([]byte(actual.body), &body))
	require.Equal(f.t, code, body.Error.Code, actual.body)
	require.NotEmpty(f.t, body.Error.Message)
	return *body.Error
}

// generateEvents returns the events 1 to eventCount. About 500 fill a block.
func generateEvents(eventCount int) (events []eventlog.Event) {
	for seq := 1; seq <= eventCount; seq++ {
		events = append(events, eventlog.Event{
			Seq: uint64(seq), ClientID: fmt.Sprint("device-", seq%3), ID: fmt.Sprint("e.", seq), Type: fmt.Sprint("type-", seq%7),
			Data:         fmt.Appendf(nil, `{"n":%d,"padding":%q}`, seq, strings.Repeat("x", 400+seq%200)),
			ConflictKeys: []eventlog.Scope{nil, {}, {"job/1"}, {"job/2", "job/1"}, {"job/2"}}[seq%5],
		})
	}
	return events
}

func (f *fixture) importEvents(afterSeq uint64, events []eventlog.Event) error {
	importer, err := f.client.NewImporter(f.ctx, storeID, afterSeq)
	if err != nil {
		return err
	}
	for index := 0; index < len(events) && importer.Add(&events[index]) == nil; index++ {
	}
	_, err = importer.Close()
	return err
}

// pushEvents pushes each event at its Seq.
func (f *fixture) pushEvents(events []eventlog.Event) error {
	for index, event := range events {
		if _, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: event.ClientID, BaseSeq: event.Seq - 1, Events: events[index : index+1]}); err != nil {
			return err
		}
	}
	return nil
}

// fillStore leaves sealed blocks and an unsealed tail.
func (f *fixture) fillStore(eventCount int) []eventlog.Event {
	events, importCount := generateEvents(eventCount), eventCount-20
	require.NoError(f.t, f.importEvents(0, events[:importCount]))
	require.NoError(f.t, f.pushEvents(events[importCount:]))
	return events
}

func (f *fixture) readPages(query apiwire.Query) (events []eventlog.Event) {
	f.t.Helper()
	for {
		page, err := f.client.ReadPage(f.ctx, storeID, query)
		require.NoError(f.t, err)
		for _, event := range page.Events {
			events = append(events, event.Event)
		}
		if query = query.ResumeAt(page.Cursor); !page.HasMore {
			return events
		}
	}
}

func (f *fixture) readStream(query apiwire.Query) (events []eventlog.Event) {
	f.t.Helper()
	query.IsUntilHead = query.UntilSeq == nil
	for message, err := range f.client.Stream(f.ctx, storeID, query) {
		require.NoError(f.t, err)
		if message.Kind == apiwire.KindEvent {
			events = append(events, message.Event)
		}
	}
	return events
}

func (f *fixture) readBlocks(client *apiclient.Client, query apiwire.Query) (events []eventlog.Event) {
	f.t.Helper()
	for block, err := range client.ReadBlocks(f.ctx, storeID, query) {
		require.NoError(f.t, err)
		records, err := block.AppendRecords(nil, 0)
		require.NoError(f.t, err)
		for _, record := range records {
			events = append(events, record.Event)
		}
	}
	return events
}

// requireEvents reports only the first difference, because payloads are large.
func requireEvents(t *testing.T, expected, actual []eventlog.Event) {
	t.Helper()
	for index := range min(len(expected), len(actual)) {
		require.Equal(t, expected[index], actual[index], "index %d", index)
	}
	require.Equal(t, len(expected), len(actual), "event count")
}
