package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node/recovery"
)

// callStore sends a request as a plain HTTP client, and returns the code and the body of the response.
func (f *clientFixture) callStore(path, body string, headers ...string) (code, text string) {
	f.t.Helper()
	method := map[bool]string{false: http.MethodPost, true: http.MethodGet}[body == ""]
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.URL(0)+path, strings.NewReader(body))
	require.NoError(f.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	if response.StatusCode < http.StatusBadRequest {
		return "ok", string(data)
	}
	var refusal apiwire.ErrorResponse
	require.NoError(f.t, json.Unmarshal(data, &refusal))
	return refusal.Error.Code, string(data)
}

func (f *clientFixture) requireCode(expectedCode, path, body string, headers ...string) (text string) {
	f.t.Helper()
	code, text := f.callStore(path, body, headers...)
	require.Equal(f.t, expectedCode, code, "%s %s: %s", path, body, text)
	return text
}

// formatPush returns a push of one event that conflicts with none. base is a member of the body.
func formatPush(eventID, base string) string {
	return fmt.Sprintf(`{"client_id":"c",%s,"events":[{"id":%q,"type":"t","data":1,"conflict_keys":[]}]}`, base, eventID)
}

// pushEventIDs returns the signed head afterwards.
func (f *clientFixture) pushEventIDs(storeID string, eventIDs ...string) eventlog.SignedCursor {
	f.t.Helper()
	for _, eventID := range eventIDs {
		f.requireCode("ok", "/v1/stores/"+storeID+"/events", formatPush(eventID, `"base_seq":0`))
	}
	var head apiwire.SignedPosition
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCode("ok", "/v1/stores/"+storeID+"/head?signed=true", "")), &head))
	return head.Cursor
}

// requireCut needs a store with an event after cutSeq.
func (f *clientFixture) requireCut(storeID string, cutSeq int) {
	f.t.Helper()
	path := "/v1/stores/" + storeID + "/"
	for _, resource := range []string{"events", "stream", "blocks"} {
		f.requireCode("ok", fmt.Sprintf("%s%s?until=head&after_seq=%d", path, resource, cutSeq), "")
		f.requireCode(apiwire.CodeCursorRequired, fmt.Sprintf("%s%s?until=head&after_seq=%d", path, resource, cutSeq+1), "")
	}
	f.requireCode("ok", fmt.Sprintf("%sevents?trust_seq=true&after_seq=%d", path, cutSeq+1), "")
	assert.Contains(f.t, f.requireCode(apiwire.CodeCursorRequired, path+"events", formatPush("refused", fmt.Sprint(`"base_seq":`, cutSeq+1))), "trust-sequence-numbers")
	f.requireCode(wire.CodeHistoryMismatch, path+"events", formatPush("refused", `"base_seq":1000`))
}

func startRollbackFixture(t *testing.T) *clientFixture {
	t.Parallel()
	f := &clientFixture{Cluster: testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 4}), t: t, directory: t.TempDir()}
	// An empty change waits until each partition has stored its first key. A disk without it verifies no signature.
	require.NoError(t, f.Node(0).Backend.ChangeHistories(t.Context(), peerwire.HistoryChange_KIND_UNSPECIFIED, nil))
	return f
}

// copyDisk returns a function that restarts the only node on its current files.
func (f *clientFixture) copyDisk() (rollBack func()) {
	root, copyDirectory := filepath.Dir(f.DataDirectory(0)), f.t.TempDir()
	restart := func(source, destination string) {
		f.Stop(0)
		require.NoError(f.t, os.RemoveAll(destination))
		require.NoError(f.t, os.CopyFS(destination, os.DirFS(source)))
		f.Restart(0)
		f.WaitUntilReady()
	}
	restart(root, copyDirectory)
	return func() { restart(copyDirectory, root) }
}

func (f *clientFixture) listProblems() []string {
	return f.Node(0).Cluster.DescribeCluster(f.t.Context()).Problems
}

func TestProvenLossStopsPushesUntilItIsAccepted(t *testing.T) {
	f, foreign := startRollbackFixture(t), newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	kept := f.pushEventIDs("crew", "kept")
	rollBack := f.copyDisk()
	lost, otherLost := f.pushEventIDs("crew", "lost-2", "lost-3"), f.pushEventIDs("depot", "lost-1")
	for round, presentProof := range []func(){
		func() { f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/events?cursor="+lost.String(), "") },
		func() {
			f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/stream", "", "Last-Event-ID", lost.String())
		},
		func() {
			f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/events", formatPush("late", fmt.Sprintf(`"base_cursor":%q`, lost)))
		},
	} {
		// From the second round on, this also undoes the acceptance.
		rollBack()
		f.pushEventIDs("crew", []string{"new-2", "new-3", "new-4"}[:round+1]...)
		garbled := lost
		garbled.Seq++
		for _, cursor := range []fmt.Stringer{lost.Cursor, garbled, otherLost, foreign.pushEventIDs("crew", "kept", "lost-2", "lost-3")} {
			f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/events?cursor="+cursor.String(), "")
		}
		f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/events?local=true&cursor="+lost.String(), "")
		require.Empty(t, f.listProblems())

		presentProof()
		f.copyDisk() // The proof survives a restart.
		assert.Contains(t, f.requireCode(wire.CodeUnavailable, "/v1/stores/crew/events", formatPush("refused", `"base_seq":0`)), "accept-data-loss")
		f.requireCode("ok", "/v1/stores/crew/events?cursor="+kept.String(), "")
		assert.Contains(t, f.mustRun("", "status"), `seq 3 of store "crew"`)
		assert.Contains(t, f.requireCode("ok", "/metrics", ""), "\nlineal_proven_loss_partitions 1\n")
		f.requireFailure("pass --yes", "", "admin", "accept-data-loss", "--retry-timeout=1m")
		require.NotEmpty(t, f.listProblems())

		assert.Contains(t, f.mustRun("", "admin", "accept-data-loss", "--yes", "--retry-timeout=1m"), "accepted for all stores")
		presentProof()
		f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/depot/events?cursor="+otherLost.String(), "")
		f.requireCode("ok", "/v1/stores/crew/events", formatPush("accepted", fmt.Sprintf(`"base_cursor":%q`, kept)))
		f.requireCut("crew", 0)
		require.Empty(t, f.listProblems())
	}
}

func TestDeviceProvesALossAndRecoversOnceItIsAccepted(t *testing.T) {
	f := startRollbackFixture(t)
	rollBack := f.copyDisk()
	tablet := f.openDevice("tablet")
	f.commitEvents(tablet, 2)
	f.waitForSeq(tablet, 2)
	require.NoError(t, tablet.Close())
	// A new connection gets the signed head at once.
	tablet = f.openDevice("tablet")
	require.NoError(t, tablet.WaitUntilSynced(t.Context()))
	require.NoError(t, tablet.Close())

	rollBack()
	tablet = f.openDevice("tablet")
	require.ErrorIs(t, tablet.WaitUntilSynced(t.Context()), eventlog.ErrHistoryMismatch)
	assert.Contains(t, f.mustRun("", "status"), `seq 2 of store "crew"`)
	require.NoError(t, tablet.Recover(t.Context()))
	waitUntil(t, func(t *assert.CollectT) { assert.ErrorContains(t, tablet.Status().LastError, "accept-data-loss") })
	require.Zero(t, f.pushEventIDs("crew").Seq)
	f.mustRun("", "admin", "accept-data-loss", "--yes", "--retry-timeout=1m")
	f.waitForSeq(tablet, 2)
	require.Empty(t, f.listProblems())
}

func TestTailAndExportProveALoss(t *testing.T) {
	f := startRollbackFixture(t)
	f.pushEventIDs("crew", "kept")
	rollBack := f.copyDisk()
	lost := f.pushEventIDs("crew", "lost-2", "lost-3").String()
	assert.Contains(t, f.mustRun("", "tail", "crew", "--no-follow"), lost)
	assert.Contains(t, f.mustRun("", "tail", "crew", "--no-follow", "--type=t"), lost)
	f.mustRun("", "export", "crew", "-o", "crew.jsonl")
	for _, arguments := range [][]string{{"tail", "crew", "--no-follow", "--cursor", lost}, {"export", "crew", "-o", "crew.jsonl"}} {
		rollBack()
		require.Empty(t, f.listProblems())
		f.requireFailure(wire.CodeHistoryMismatch, "", arguments...)
		assert.Contains(t, f.mustRun("", "status"), `seq 3 of store "crew"`)
	}
}

func TestRestoreCutsNumbersUntilTheyAreTrustedAgain(t *testing.T) {
	t.Parallel()
	first := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	kept := first.pushEventIDs("crew", "kept-1", "kept-2")
	first.mustRun("", "backup", "nightly")
	first.mustRun("", "restore", "nightly")
	lost := first.pushEventIDs("crew", "lost-3")
	first.requireCode("ok", "/v1/stores/crew/events?after_seq=3", "") // That restore has changed nothing.

	second := first.restoreCluster()
	second.requireCode("ok", "/v1/stores/crew/events", formatPush("new-3", `"base_seq":2`))
	second.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/events?cursor="+lost.String(), "")
	second.requireCode("ok", "/v1/stores/crew/events?cursor="+kept.String(), "")
	require.Empty(t, second.listProblems())
	for _, storeID := range []string{"crew", "absent"} {
		for _, eventID := range []string{"x", "y"} {
			second.mustRun(fmt.Sprintf(`{"id":%q,"type":"t","data":1}`, eventID), "push", storeID)
		}
	}
	second.requireCut("crew", 2)
	second.requireCut("absent", 0)
	second.writeFile("crew.jsonl", strings.SplitAfterN(second.mustRun("", "export", "crew"), "\n", 5)[4])
	second.mustRun("", "import", "crew", "crew.jsonl")
	assert.Contains(t, second.mustRun("", "tail", "crew", "-n1", "--no-follow"), `"seq":5`)
	assert.Contains(t, second.mustRun("", "status"), "trust-sequence-numbers")

	second.mustRun("", "backup", "later")
	third := newClusterFixture(t, first.directory, testcluster.Options{NodeCount: 1, PartitionCount: 3})
	for range 2 {
		third.mustRun("", "restore", "later")
		third.requireCut("crew", 2)
		third.requireCut("absent", 0)
	}
	third.mustRun("", "admin", "trust-sequence-numbers", "--retry-timeout=1m")
	third.pushEventIDs("crew", "new-6")
	third.requireCode("ok", "/v1/stores/crew/events", formatPush("new-7", `"base_seq":6`))
	assert.NotContains(t, third.mustRun("", "status"), "trust-sequence-numbers")
}

func TestResetCutsNumbersAndProvesNothing(t *testing.T) {
	f := startAdminFixture(t, 3)
	f.pushEventIDs("crew", "kept")
	f.WaitUntil(func(ctx context.Context) error {
		local, err := f.Node(0).Backend.ReadLocalHistory(ctx, "crew")
		if err == nil && local.Head.Seq == 0 {
			err = io.EOF
		}
		return err
	})
	f.Stop(0)
	var lost eventlog.SignedCursor
	f.WaitUntil(func(ctx context.Context) error {
		if _, err := f.run(`{"id":"lost","type":"t","data":1}`, "push", "crew", "--url", f.URL(1)); err != nil {
			return err
		}
		history, err := f.Node(1).Backend.ReadHistory(ctx, "crew")
		lost = eventlog.NewSigner(history.Key, "crew").Sign(history.Head)
		return err
	})
	f.Stop(1)
	f.Stop(2)
	f.Restart(0)
	f.wipeMajority()
	f.mustRun("", "admin", "accept-data-loss", "--yes", "--retry-timeout=1m")
	f.WaitUntilReady()
	f.mustRun(`{"id":"new","type":"t","data":1}`, "push", "crew")
	f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/events?cursor="+lost.String(), "")
	f.requireCut("crew", 1)
	require.Empty(t, f.Node(0).Cluster.DescribeCluster(t.Context()).ProvenLosses)
}

// startConflict lets nodes 0 and 1 return to old disks and acknowledge other events, before node 2 returns with the lost ones.
func startConflict(t *testing.T) (f *clientFixture, lost, current eventlog.SignedCursor) {
	f = startAdminFixture(t, 3)
	root, copyDirectory := filepath.Dir(f.DataDirectory(0)), t.TempDir()
	stopNodes := func(headSeq uint64) {
		for index := range 3 {
			f.WaitUntil(func(ctx context.Context) error {
				local, err := f.Node(index).Backend.ReadLocalHistory(ctx, "crew")
				if err == nil && local.Head.Seq < headSeq {
					err = io.EOF
				}
				return err
			})
		}
		for index := range 3 {
			f.Stop(index)
		}
	}
	f.pushEventIDs("crew", "kept")
	stopNodes(1)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(root)))
	for index := range 3 {
		f.Restart(index)
	}
	f.WaitUntilReady()
	lost = f.pushEventIDs("crew", strings.Fields("2 3 4 5 6 7 8 9 10 11 12")...)
	stopNodes(lost.Seq)
	paths, err := filepath.Glob(filepath.Join(root, "node[12]*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(filepath.Join(copyDirectory, filepath.Base(path)), path))
	}
	// The second start exceeds the lost history's term, so that the conflict shows at once,
	// and its generations, so that only node 2 compares its state and stops.
	for range 2 {
		f.Stop(1)
		f.Restart(0)
		f.Restart(1)
		f.WaitUntil(func(context.Context) error {
			_, err := f.run("", "admin", "assert-disk-current", "--url", f.URL(0))
			if code, text := f.callStore("/v1/stores/crew/head", ""); err == nil && code != "ok" {
				err = errors.New(text)
			}
			return err
		})
	}
	current = f.pushEventIDs("crew", "new-2")
	f.pushEventIDs("crew", "new-3")
	f.Restart(2)
	f.WaitUntil(f.checkLossIsReported)
	return f, lost, current
}

// The command may be interrupted once the conflict is discarded, which is the only record of it.
func TestConflictIsDiscardedOnlyAfterItsPartitionIsCut(t *testing.T) {
	f, _, _ := startConflict(t)
	f.WaitUntil(func(ctx context.Context) error {
		found, err := f.Node(0).Recovery.AcceptDataLoss(ctx, recovery.LossRequest{})
		if err == nil {
			_, err = f.Node(0).Recovery.AcceptDataLoss(ctx, recovery.LossRequest{IsConfirmed: true, StartIDs: found.StartIDs, LossID: found.LossID})
		}
		return err
	})
	f.requireCut("crew", 0)
}

func TestResetBesideAConflictTrustsNoNumber(t *testing.T) {
	f, _, _ := startConflict(t)
	f.Stop(1)
	f.WaitUntil(func(context.Context) error {
		_, err := f.run("", "admin", "accept-data-loss", "--yes", "--gone=2")
		return err
	})
	f.waitForOutput("new-3", "export", "crew")
	f.requireCut("crew", 0)
}

func TestConflictingReplicaServesNoReadAndItsLossStartsAnEpoch(t *testing.T) {
	f, lost, current := startConflict(t)
	checkReads := func() {
		for _, query := range []string{"cursor=" + current.String(), "from=start"} {
			waitUntil(t, func(t *assert.CollectT) {
				response, err := http.Get(f.URL(2) + "/v1/stores/crew/events?" + query) //nolint:noctx // waitUntil has a timeout.
				require.NoError(t, err)
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				assert.Contains(t, string(body), "new-3")
			})
		}
		require.Empty(t, f.Node(0).Cluster.DescribeCluster(t.Context()).ProvenLosses)
	}
	checkReads()
	f.Restart(2)
	checkReads()

	f.mustRun("", "admin", "accept-data-loss", "--yes", "--retry-timeout=1m")
	f.requireCode(wire.CodeHistoryMismatch, "/v1/stores/crew/events?cursor="+lost.String(), "")
	f.requireCut("crew", 0)
	checkReads()
	f.WaitUntil(func(ctx context.Context) error {
		current, err := f.Node(2).Backend.ReadHistory(ctx, "crew")
		if err == nil {
			_, err = f.Node(2).Backend.ReadLocalBlocks(ctx, eventlog.LogID{StoreID: "crew", Generation: current.Generation}, 0, 1)
		}
		return err
	})
}

// The SDKs of 0.3.0 parse only tokens of 23 characters. A proxy may add, replace or remove any header of their requests.
func TestReleasedSDKsGetUnsignedCursors(t *testing.T) {
	f := startClientFixture(t, nil)
	head := f.pushEventIDs("crew", "event")
	start := "cursor=" + eventlog.StartCursor("crew").String()
	checkCursor := func(isSigned bool, resource string, headers ...string) {
		text := f.requireCode("ok", "/v1/stores/crew/"+resource, "", headers...)
		assert.Contains(t, text, head.Cursor.String())
		assert.Equal(t, isSigned, strings.Contains(text, head.String()), "%s with %q", resource, headers)
	}
	for _, headers := range [][]string{
		nil,
		{"Accept", "*/*", "User-Agent", "node"},
		{"Accept", "application/json"},
		{"Accept-Encoding", "identity", "User-Agent", "Amazon CloudFront"},
		{"Accept-Encoding", "identity", "User-Agent", ""},
	} {
		for _, resource := range []string{"head?", "events?event_cursors=true&" + start, "events?after_seq=1&until_seq=1", "stream?signals=true&until=head&" + start} {
			checkCursor(false, resource, headers...)
			checkCursor(true, resource+"&signed=true", headers...)
		}
		for _, resource := range []string{"events?" + start, "stream?until=head&" + start, "head?cursor=" + head.String()} {
			checkCursor(true, resource, headers...)
		}
	}
	checkCursor(true, "head", "User-Agent", "curl/8.5.0")
}
