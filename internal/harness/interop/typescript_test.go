package interop

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/typescript"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// typeScriptDevice is the input of test/interop/device.js.
type typeScriptDevice struct {
	StoreID   string   `json:"storeId"`
	ClientID  string   `json:"clientId"`
	URLs      []string `json:"urls"`
	Directory string   `json:"directory"`
	// With Steps, the process kills itself after them. Without, it syncs to at least MinSeq.
	Steps  []step `json:"steps"`
	MinSeq uint64 `json:"minSeq"`
}

func (d typeScriptDevice) runProcess(ctx context.Context) error {
	input, err := json.Marshal(d)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "node", filepath.Join(typescript.Directory, "test/interop/device.js"))
	command.Stdin = bytes.NewReader(input)
	output, err := command.CombinedOutput()
	if state := command.ProcessState; err == nil ||
		(d.Steps != nil && ctx.Err() == nil && state != nil && state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL) {
		return nil
	}
	return fmt.Errorf("device %s: %w: %s", d.ClientID, err, output)
}

type reportedEvent struct {
	Seq                          uint64
	ClientID, ID, Type, DataJSON string
	ConflictKeys                 eventlog.Scope
}

func (e *reportedEvent) convert() *eventlog.Event {
	if e == nil {
		return nil
	}
	return &eventlog.Event{Seq: e.Seq, ClientID: e.ClientID, ID: e.ID, Type: e.Type, Data: []byte(e.DataJSON), ConflictKeys: e.ConflictKeys}
}

type reportLine struct {
	Kind, State, Parent, Outcome, Reason string
	Seq                                  uint64
	Event, Result                        *reportedEvent
	EventIDs                             []string
}

// witnessView is the witness's part of a view.
type witnessView map[string][]byte

func (v witnessView) Get(key string) ([]byte, bool) {
	value, isFound := v[key]
	return value, isFound
}

func (v witnessView) Set(key string, value []byte) { v[key] = value }

// recordReport adds the device and its stream to the history. Its result is like goDevice.checkCount.
func (d typeScriptDevice) recordReport(t *testing.T, store *history.StoreRecorder) (checkCount int) {
	report, err := os.ReadFile(filepath.Join(d.Directory, "report.jsonl"))
	require.NoError(t, err)
	device, stream := store.AddDevice(d.ClientID, d.ClientID, 0), store.AddReader("stream of "+d.ClientID, d.ClientID, 0)
	views := map[string]witnessView{"": {}}
	// A restart may repeat an outcome, but only an equal one and only once.
	type reportedOutcome struct {
		kind         string
		digest       history.Digest
		restartCount int
	}
	outcomes, restartCount := map[string]reportedOutcome{}, 0
	for text := range bytes.Lines(report) {
		var line reportLine
		require.NoError(t, json.Unmarshal(text, &line))
		switch event := line.Event.convert(); line.Kind {
		case "state":
			views[line.State] = maps.Clone(views[line.Parent])
			store.Witness().Reduce(views[line.State], event)
		case "replay":
			device.RecordReplay(views[line.State], event, line.Result.convert())
		case "check":
			checkCount++
		case "commit":
			device.RecordCommit(0, event, getConflictPolicy(event.Type))
		case "delivery":
			device.RecordDelivery(0, event)
		case "outcome":
			require.NotContains(t, line.Reason, "stale decision")
			previous, current := outcomes[event.ID], reportedOutcome{line.Outcome, history.DigestEvent(event.Seq, event), restartCount}
			if outcomes[event.ID] = current; previous.kind != current.kind || previous.digest != current.digest || previous.restartCount == restartCount {
				device.RecordOutcome(0, line.Outcome, event)
			}
		case "restart":
			restartCount++
			device.RecordRestart(0, line.Seq)
		case "stream_confirmed":
			stream.RecordDelivery(0, event)
		case "stream_pending":
			stream.RecordPending(0, event)
		case "stream_rollback":
			stream.RecordRollback(0, line.EventIDs)
		}
	}
	device.RecordEnd(0)
	stream.RecordEnd(0)
	return checkCount
}
