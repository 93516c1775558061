package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// forgedSeq is the event that a planted bug affects.
const forgedSeq = 5

// forger plants one bug in one device's connection. It computes new prefix hashes, as a faulty node
// would, so the device accepts the frames and only the checker can object.
type forger struct {
	bug     string
	mutex   sync.Mutex
	decoder wire.FrameDecoder
	queue   tentative.Queue
	// head is the device's position in the forged log.
	head       eventlog.Cursor
	heldRecord []byte
	pushCount  int
}

func (f *forger) forgeRecord(record eventlog.Record) [][]byte {
	switch {
	case f.bug == "reordered" && record.Seq == forgedSeq+1:
		return [][]byte{record.Bytes, f.heldRecord}
	case record.Seq != forgedSeq:
	case f.bug == "skipped" || f.bug == "reordered":
		f.heldRecord = record.Bytes
		return nil
	case f.bug == "repeated":
		return [][]byte{record.Bytes, record.Bytes}
	case f.bug == "corrupted":
		return [][]byte{bytes.Replace(record.Bytes, []byte(`"count":7`), []byte(`"count":8`), 1)}
	}
	return [][]byte{record.Bytes}
}

func (f *forger) newFrame(resetTerm uint64, records [][]byte) *wire.ServerMessage {
	var changes tentative.ChangeList
	for _, record := range records {
		changes.AddConfirmRecords(record)
		f.head = f.head.Advance(record, 1)
	}
	data, _ := (&wire.Update{ResetTerm: resetTerm, Changes: changes.Take(), HeadSeq: f.head.Seq, HeadHash: f.head.Hash}).MarshalVT()
	return &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{PlainSize: uint32(len(data)), Data: data}}}
}

func (f *forger) forgeDownload(t *testing.T, data []byte) []byte {
	var envelope wire.ServerEnvelope
	assert.NoError(t, envelope.UnmarshalVT(data))
	for index, message := range envelope.GetMessages() {
		if message.GetFrame() == nil {
			continue
		}
		update, err := f.decoder.Decode(message.GetFrame())
		assert.NoError(t, err)
		records, err := f.queue.Apply(update, nil)
		assert.NoError(t, err)
		var forged [][]byte
		for _, record := range records {
			forged = append(forged, f.forgeRecord(record)...)
		}
		envelope.Messages[index] = f.newFrame(update.GetResetTerm(), forged)
	}
	data, _ = envelope.MarshalVT()
	return data
}

// acknowledgeUpload returns a confirmation for the one push that the node must not get, and else nil.
func (f *forger) acknowledgeUpload(t *testing.T, data []byte) []byte {
	var envelope wire.ClientEnvelope
	assert.NoError(t, envelope.UnmarshalVT(data))
	versions := envelope.GetMessages()[0].GetPush().GetVersions()
	if f.bug != "lost" || len(versions) == 0 {
		return nil
	}
	if f.pushCount++; f.pushCount != 1 {
		return nil
	}
	data, _ = (&wire.ServerEnvelope{Messages: []*wire.ServerMessage{f.newFrame(0, [][]byte{versions[0].GetRecord()})}}).MarshalVT()
	return data
}

// forwardSync relays one WebSocket. bugs maps a client ID to the bug of its connections.
func forwardSync(t *testing.T, writer http.ResponseWriter, request *http.Request, nodeURL string, bugs map[string]string) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	device, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}})
	if err != nil {
		return
	}
	defer device.CloseNow() //nolint:errcheck // The test is over for this connection.
	_, data, err := device.Read(ctx)
	var first wire.ClientEnvelope
	if err != nil || first.UnmarshalVT(data) != nil {
		return
	}
	node, _, err := websocket.Dial(ctx, nodeURL+wire.Path, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}}) //nolint:bodyclose // Dial owns it.
	if err != nil || node.Write(ctx, websocket.MessageBinary, data) != nil {
		return
	}
	hello := first.GetMessages()[0].GetHello()
	f := &forger{bug: bugs[hello.GetClientId()], head: eventlog.Cursor{Seq: hello.GetCursorSeq(), Hash: hello.GetCursorHash()}}
	relay := func(source *websocket.Conn, route func([]byte) (*websocket.Conn, []byte)) {
		defer cancel()
		for _, data, err := source.Read(ctx); err == nil; _, data, err = source.Read(ctx) {
			f.mutex.Lock()
			target, data := route(data)
			_ = target.Write(ctx, websocket.MessageBinary, data) // The next read fails too.
			f.mutex.Unlock()
		}
	}
	var relays sync.WaitGroup
	relays.Go(func() {
		relay(node, func(data []byte) (*websocket.Conn, []byte) {
			if f.bug != "" {
				data = f.forgeDownload(t, data)
			}
			return device, data
		})
	})
	relay(device, func(data []byte) (*websocket.Conn, []byte) {
		if confirmation := f.acknowledgeUpload(t, data); confirmation != nil {
			return device, confirmation
		}
		return node, data
	})
	relays.Wait()
}

// writeForgeryWorkload has one store for each name. Device 0 writes, and the nine devices share their decoding.
func writeForgeryWorkload(t *testing.T, names []string) string {
	var groups []json.RawMessage
	for _, name := range names {
		groups = append(groups, fmt.Appendf(nil, `{"name": %q, "store_count": 1, "device_count": 9, "writer_count": 1, "events_per_s": 15,
			"job_count": 5, "event_mix": {"counted": 1}, "network_mix": {"office": 1}, "preload_events": 0}`, name))
	}
	encoded, err := json.Marshal(groups)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"format_version": 1, "name": "forgery", "seed": 1, "duration_s": 2, "warmup_s": 0,
		"drain_timeout_s": 4, "server_count": 1, "replica_count": 1, "groups": %s, "faults": [],
		"networks": {"office": {"rtt_ms": 10, "down_mbit_s": 100, "up_mbit_s": 40}}, "event_types": {"counted": {"fields": {"count": {"int": 7}}}}}`, encoded), 0o600))
	return path
}

func TestCheckerCatchesBugsPlantedInConnectionsOfLeanDevices(t *testing.T) {
	// The bug "lost" affects the writer of its store, and the others the last device.
	names := []string{"none", "skipped", "repeated", "reordered", "corrupted", "lost"}
	config := Config{
		WorkloadPath: writeForgeryWorkload(t, names), HistoryPath: filepath.Join(t.TempDir(), "history"),
		Scale: 1, ConflictScope: app.KeyScope, Share: Share{GeneratorCount: 1},
	}
	w, err := config.loadWorkload()
	require.NoError(t, err)
	bugs, victims := map[string]string{}, map[string]string{}
	for groupIndex, name := range names {
		deviceIndex := 8
		if name == "lost" {
			deviceIndex = 0
		}
		bugs[workload.NewGenerator(w).NewStore(groupIndex, 0).GetDevice(deviceIndex).ID], victims[name] = name, fmt.Sprint("device ", deviceIndex)
	}
	nodeURL := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsFaultFree: true, IsInMemory: true}).URL(0)
	parsed, err := url.Parse(nodeURL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == wire.Path {
			forwardSync(t, writer, request, nodeURL, bugs)
		} else {
			httputil.NewSingleHostReverseProxy(parsed).ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	config.URLs = []string{proxy.URL}

	// The replica never reaches the end of a forged log that is longer.
	defer func(timeout time.Duration) { minReplicaTimeout = timeout }(minReplicaTimeout)
	minReplicaTimeout = 0
	result, err := Run(t.Context(), config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.False(t, result.OK)
	none := result.Groups["none"]
	require.Equal(t, 8*uint64(none.ConfirmedCount), none.LatencyMs.Count(), "each delivery to another device has a sample")

	storeCount := 0
	for store, err := range history.ReadFiles(config.HistoryPath) {
		require.NoError(t, err)
		storeCount++
		bug, checked := strings.TrimSuffix(store.ID, "-0"), checker.CheckStore(store)
		var rules []string
		for _, violation := range checked.Violations {
			t.Log(violation)
			if violation.Actor == victims[bug] {
				rules = append(rules, violation.Rule)
			}
		}
		switch bug {
		case "none":
			require.Empty(t, checked.Violations)
		case "lost":
			require.Contains(t, rules, checker.P5)
		default:
			require.Contains(t, rules, checker.P2, bug)
		}
	}
	require.Len(t, names, storeCount)
}

func TestLeanDevicesFollowNodesThatStop(t *testing.T) {
	nodes := testcluster.Start(t, testcluster.Options{IsInMemory: true})
	config := Config{
		WorkloadPath: "../../../workloads/smoke.json", Scale: 1, ConflictScope: app.StoreScope, Target: Target{URLs: nodes.URLs()},
		Overrides: Overrides{DrainTimeout: new(testcluster.Timeout), EventRate: new(30.0)}, Share: Share{GeneratorCount: 1},
	}
	var run sync.WaitGroup
	defer run.Wait()
	run.Go(func() {
		if result, err := Run(t.Context(), config, slog.New(slog.DiscardHandler)); assert.NoError(t, err) {
			assert.Empty(t, result.Violations)
			assert.EqualValues(t, 4, result.Groups["depot"].CatchUpS.Count())
		}
	})
	api, err := newEndpoint(&Target{URLs: nodes.URLs()})
	require.NoError(t, err)
	defer api.httpClient.CloseIdleConnections()
	nodes.WaitUntil(func(ctx context.Context) error {
		if head, err := api.anyNodes[0].ReadHead(ctx, "depot-0"); err != nil || head.Seq < 2030 {
			return fmt.Errorf("the load has not begun: head %v, error %w", head, err)
		}
		return nil
	})
	// A node that shuts down asks its devices to move; one that stops only closes their sockets.
	nodes.ShutDown(0)
	nodes.Restart(0)
	nodes.WaitUntilReady()
	nodes.Stop(1)
	nodes.Restart(1)
}
