package interop

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/harness/typescript"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const operationCount = 60

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestDifferential")
	seedCount = flag.Uint64("seed-count", 8, "the number of seeds of TestDifferential")
)

// operation is one input of both devices. They are offline except during "sync", so their results are deterministic.
type operation struct {
	Name           string     `json:"name"`
	Events         []newEvent `json:"events"`
	StoreID        string     `json:"storeId"`
	URL            string     `json:"url"`
	Path           string     `json:"path"`
	ReducerVersion int        `json:"reducerVersion"`
}

type newEvent struct {
	Type         string   `json:"type"`
	DataJSON     string   `json:"dataJson"`
	ConflictKeys []string `json:"conflictKeys"`
}

func (e newEvent) convert() client.Event {
	return client.Event{Type: e.Type, Data: []byte(e.DataJSON), ConflictKeys: e.ConflictKeys}
}

// observation is what a device shows after an operation.
type observation struct {
	ErrorCode, State                 string
	Seq, Lag                         uint64
	CatchUpProgress                  float64
	PendingCount, UnrecoverableCount int
	HasSynced, IsViewOutdated        bool
	View, ConfirmedView              []observedEntry
	// Messages holds the whole log and the pending events.
	Messages, Outcomes []observedResult
}

type observedEntry struct {
	Key   []rune
	Value any
}

type observedResult struct {
	Kind       string
	Event      reportedEvent
	IsReplaced bool
	Reason     string
}

// normalize numbers the random event IDs of one device, and omits the reason of a refusal, whose text is each SDK's own.
func (o observation) normalize(numberByID map[string]int) observation {
	for _, results := range []*[]observedResult{&o.Messages, &o.Outcomes} {
		var normalized []observedResult
		for _, result := range *results {
			if numberByID[result.Event.ID] == 0 {
				numberByID[result.Event.ID] = len(numberByID) + 1
			}
			if result.Event.ID = strconv.Itoa(numberByID[result.Event.ID]); result.Kind == string(client.Refused) {
				result.Reason = ""
			}
			normalized = append(normalized, result)
		}
		*results = normalized
	}
	return o
}

// TestDifferential gives the same operations to the public API of both SDKs, each
// with a SQLite file and its own store on a real node.
func TestDifferential(t *testing.T) {
	script := filepath.Join(typescript.RequireSDK(t), "test/interop/differential-device.js")
	url := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()[0]
	emptyURL := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()[0]
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			compareDevices(t, script, url, emptyURL, seed)
		})
	}
}

func compareDevices(t *testing.T, script, url, emptyURL string, seed uint64) {
	input := operation{Name: "open", StoreID: fmt.Sprint("seed-", seed), URL: url, Path: filepath.Join(t.TempDir(), "db"), ReducerVersion: 1}
	runOnTypeScript, device := startTypeScriptDevice(t, script), &differentialDevice{}
	defer device.close(t)
	random, goIDs, typeScriptIDs := rand.New(rand.NewPCG(seed, 0)), map[string]int{}, map[string]int{}
	var names []string
	for index := range operationCount {
		if names = append(names, input.Name); input.Name == "append" {
			appendForeignEvents(t, input, index)
		}
		require.Equal(t, device.runOperation(t, input).normalize(goIDs), runOnTypeScript(input).normalize(typeScriptIDs),
			"Go is expected and TypeScript is actual, after %v with %.500s", names, fmt.Sprintf("%+v", input))
		input.Name = drawElement(random, "commit", "commit", "commit", "commit-atomic", "commit-atomic", "append", "append", "sync", "sync", "open", "open")
		input.Events = drawEvents(random, input.Name != "append")
		if input.Name == "open" && random.IntN(100) < 30 {
			input.ReducerVersion = 1 + random.IntN(3)
		}
		// The retries of a later sync would depend on timing, so the recovery comes last.
		switch operationCount - index {
		case 3:
			input.Name, input.URL = "recover", emptyURL
		case 2:
			input.Name = "open"
		}
	}
}

func startTypeScriptDevice(t *testing.T, script string) (runOperation func(operation) observation) {
	command := exec.Command("node", script)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, input.Close())
		assert.NoError(t, command.Wait())
	})
	decoder := json.NewDecoder(output)
	return func(request operation) (result observation) {
		require.NoError(t, json.NewEncoder(input).Encode(request))
		require.NoError(t, decoder.Decode(&result))
		return result
	}
}

func appendForeignEvents(t *testing.T, input operation, operationIndex int) {
	api, err := apiclient.New(apiclient.Config{URLs: []string{input.URL}})
	require.NoError(t, err)
	push := apiwire.Push{ClientID: "\ufeffother"}
	for index, event := range input.Events {
		push.Events = append(push.Events, event.convert().ToLogEvent())
		push.Events[index].ID = fmt.Sprintf("%d.%d", operationIndex, index)
	}
	for _, storeID := range []string{input.StoreID + "-go", input.StoreID + "-typescript"} {
		head, err := api.ReadHead(t.Context(), storeID)
		require.NoError(t, err)
		push.BaseSeq = head.Seq
		_, err = api.Push(t.Context(), storeID, push)
		require.NoError(t, err)
	}
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawKey(random *rand.Rand, maxPartCount int) []rune {
	key := []rune{}
	for range random.IntN(maxPartCount + 1) {
		// The low surrogate follows a slash, because after the high one it would form a pair.
		key = append(key, drawElement(random, [][]rune{{0}, {'a'}, {'é'}, {0xd83d}, {'/', 0xde00}, {0xfeff}, {0xff21}, {0xfffd}, {0x1f600}, []rune("__proto__")}...)...)
	}
	return key
}

func nestArrays(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

var (
	unusualValues = []string{
		"null", "false", "0", "-0", "1.0", "1e21", "9007199254740993", "5e-324", `""`, `"\ud800\u0000"`, "\"\u2028😀\"",
		"[]", `{"a":1,"a":[-0]}`, `{"__proto__":{"b":null},"toJSON":1}`, nestArrays(63),
	}
	// unusualEvents are valid, and the app ignores them.
	unusualEvents = []newEvent{
		{"\ufeff", "1e999", nil}, {strings.Repeat("😀", 64), "[ 1,\n\t2 ]", []string{"a", "a"}},
		{" ", nestArrays(64), slices.Repeat([]string{"\u2028"}, 64)}, {"\ufffd", `"` + nestArrays(65) + `\\"`, []string{}},
	}
	invalidEvents = []newEvent{
		{"", "1", nil}, {"a\u0085", "1", nil}, {strings.Repeat("é", 129), "1", nil},
		{"a", "", nil}, {"a", "1\n", nil}, {"a", "\ufeff1", nil}, {"a", "01", nil}, {"a", "\"\t\"", nil}, {"a", nestArrays(65), nil},
		{"a", strings.Repeat("[", 65), nil}, {"a", " " + nestArrays(65), nil}, {"a", nestArrays(20_000), nil},
		{"a", "1", []string{""}}, {"a", "1", []string{"\x7f"}}, {"", "1", slices.Repeat([]string{"a"}, 65)},
	}
)

func drawEvents(random *rand.Rand, mayBeInvalid bool) []newEvent {
	events := make([]newEvent, 1+random.IntN(4))
	for index := range events {
		data, _ := json.Marshal(edit{Key: drawKey(random, 2), Prefix: drawKey(random, 1), Value: []byte(drawElement(random, unusualValues...))})
		event := newEvent{Type: drawElement(random, "set", "scan", "claim", drawElement(random, editTypes...), drawElement(random, editTypes...)), DataJSON: string(data)}
		// An event whose rebase reads the view must depend on the whole store.
		if event.Type != "claim" && event.Type != "count" {
			event.ConflictKeys = drawElement(random, nil, []string{}, []string{"😀"})
		}
		if events[index] = event; random.IntN(10) == 0 {
			events[index] = drawElement(random, unusualEvents...)
		}
	}
	if mayBeInvalid && random.IntN(3) == 0 {
		events = append(events, drawElement(random, invalidEvents...))
		return drawElement(random, events, events, events, events, events[:0])
	}
	return events
}
