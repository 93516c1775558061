package main

import (
	"bufio"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestEventsAfterASuccessfulRerunAreNew(t *testing.T) {
	f := startClientFixture(t, nil)
	const stored = `{"client_id":"office","id":"a","type":"t","data":1}` + "\n"
	reported, conflicting := formatAnonymousLines(1, 2), strings.Replace(stored, ":1", ":2", 1)
	for storeID, corrected := range map[string]string{
		"id": strings.Replace(conflicting, `"a"`, `"b"`, 1), "all": `{"type":"other","data":3}` + "\n",
	} {
		f.mustRun(stored, "push", storeID)
		f.writeFile("events.jsonl", reported+conflicting)
		f.requireFailure("event_id_conflict", "", "push", storeID, "events.jsonl")
		f.writeFile("events.jsonl", corrected)
		f.mustRun("", "push", storeID, "events.jsonl")
		f.writeFile("events.jsonl", reported)
		f.mustRun("", "push", storeID, "events.jsonl")
		f.requireStored(storeID, stored+reported+corrected+reported)
	}

	// Other pushes come between the failure and its rerun, which omits the line that failed.
	f.mustRun(stored, "push", "rerun")
	f.writeFile("events.jsonl", reported+conflicting)
	f.requireFailure("event_id_conflict", "", "push", "rerun", "events.jsonl")
	f.mustRun("", "push", "rerun", "--type=t", "--data=1")
	f.writeFile("events.jsonl", reported)
	f.mustRun("", "push", "rerun", "events.jsonl")
	f.requireStored("rerun", stored+reported+formatAnonymousLines(1, 1))

	// The deleted line was stored, but never reported.
	f.startStalledPush(1, formatAnonymousLines(1, 8), "unreported")(os.Kill)
	f.mustRun(formatAnonymousLines(2, 8), "push", "unreported")
	f.mustRun(formatAnonymousLines(1, 1), "push", "unreported")
	f.requireStored("unreported", formatAnonymousLines(1, 8)+formatAnonymousLines(1, 1))
}

func TestPushToAnotherClusterLeavesTheSavedIDs(t *testing.T) {
	f := startClientFixture(t, nil)
	other := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true})
	lines := formatAnonymousLines(1, 2100)
	for requestNumber := range int64(2) {
		storeID := fmt.Sprint("crew-", requestNumber)
		f.startStalledPush(requestNumber+1, lines, storeID)(os.Kill)
		require.NotContains(t, f.mustRun(lines, "push", storeID, "--url", other.URL(0)), `"duplicate":true`)
		f.mustRun(lines, "push", storeID)
		f.requireStored(storeID, lines)
	}

	// One URL leads to either cluster, as a forwarded port does.
	var target atomic.Pointer[url.URL]
	tunnel := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target.Load()) }})
	t.Cleanup(tunnel.Close)
	pushThroughTunnel := func(address, input string) error {
		parsed, err := url.Parse(address)
		require.NoError(t, err)
		target.Store(parsed)
		_, err = f.run(input, "push", "tunnel", "--url", tunnel.URL)
		return err
	}
	f.mustRun(formatLines(1, 1), "push", "tunnel")
	require.ErrorContains(t, pushThroughTunnel(f.URL(0), lines+strings.Replace(formatLines(1, 1), "t1", "t2", 1)), "event_id_conflict")
	require.NoError(t, pushThroughTunnel(other.URL(0), lines))
	require.NoError(t, pushThroughTunnel(f.URL(0), lines))
	f.requireStored("tunnel", formatLines(1, 1)+lines)
}

func TestPushThatIsKilledAfterItsLastResultResumes(t *testing.T) {
	f := startClientFixture(t, nil)
	// A kill in the last microseconds of the process cannot be told from a success, so one miss is allowed.
	var missCount int
	for attemptIndex := range 20 {
		arguments := []string{"push", fmt.Sprint("crew-", attemptIndex), "--type=t", "--data=1"}
		command := f.newCommand(arguments...)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		require.True(t, bufio.NewScanner(output).Scan())
		require.NoError(t, command.Process.Kill())
		if command.Wait() != nil && !strings.Contains(f.mustRun("", arguments...), `"duplicate":true`) {
			missCount++
		}
	}
	require.LessOrEqual(t, missCount, 1)
}

func TestRerunResumesAfterAnUnrelatedPush(t *testing.T) {
	f := startClientFixture(t, nil)
	const stored, tick = `{"client_id":"office","id":"a","type":"t","data":1}` + "\n", `{"client_id":"office","type":"tick","data":0}` + "\n"
	reported, conflicting := formatAnonymousLines(1, 2), strings.Replace(stored, ":1", ":2", 1)
	corrected := strings.Replace(conflicting, `"a"`, `"b"`, 1)
	for storeID, ticks := range map[string]string{"edited": "", "equal-event": tick + tick} {
		f.mustRun(stored, "push", storeID)
		f.requireFailure("event_id_conflict", reported+ticks+conflicting, "push", storeID)
		f.mustRun(tick, "push", storeID)
		f.mustRun(reported+ticks+corrected, "push", storeID)
		f.requireStored(storeID, stored+reported+tick+ticks+corrected)
	}

	// The success from the same file was the rerun.
	f.mustRun(stored, "push", "file")
	f.writeFile("events.jsonl", reported+conflicting)
	f.requireFailure("event_id_conflict", "", "push", "file", "events.jsonl")
	f.writeFile("events.jsonl", corrected)
	f.mustRun("", "push", "file", "events.jsonl")
	f.mustRun(reported+tick, "push", "file")
	f.requireStored("file", stored+reported+corrected+reported+tick)
}

func TestPushWithAnEqualLastLineKeepsTheSavedIDs(t *testing.T) {
	f := startClientFixture(t, nil)
	const lastLine = `{"type":"upload_finished","data":null}` + "\n"
	first, other := formatAnonymousLines(1, 1024)+lastLine, `{"type":"t","data":5000}`+"\n"+lastLine
	f.startStalledPush(2, first, "crew")(os.Kill)
	f.mustRun(other, "push", "crew")
	f.mustRun(first, "push", "crew")
	f.requireStored("crew", first+other)
}

func TestRerunWithTheRightReplacesRefusedIDs(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	narrowToken, fullToken := f.mintToken("--right=write", "--event-type=t"), f.mintToken("--right=write")
	lines := formatAnonymousLines(1, 1030) + strings.Repeat(`{"type":"approved","data":1}`+"\n", 3) + formatAnonymousLines(1031, 1032)
	for range 2 {
		f.requireFailure("event_refused", lines, "push", "crew", "--token", narrowToken)
	}
	f.mustRun(lines, "push", "crew", "--token", fullToken)
	require.Equal(t, listPayloads(lines), listPayloads(f.mustRun("", "export", "crew", "--token", fullToken)))
}

func TestRerunAfterARefusalSendsEachBatchOnce(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	target, err := url.Parse(f.URL(0))
	require.NoError(t, err)
	var pushCount atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.SetURL(target); strings.HasSuffix(request.In.URL.Path, "/events") {
			pushCount.Add(1)
		}
	}})
	t.Cleanup(proxy.Close)
	narrowToken, fullToken := f.mintToken("--right=write", "--event-type=other"), f.mintToken("--right=write")
	lines := formatAnonymousLines(1, 20)
	for range 2 {
		f.requireFailure("event_refused", lines, "push", "crew", "--token", narrowToken, "--url", proxy.URL)
	}
	f.mustRun(lines, "push", "crew", "--token", fullToken, "--url", proxy.URL)
	require.EqualValues(t, 3, pushCount.Load())
	require.Equal(t, listPayloads(lines), listPayloads(f.mustRun("", "export", "crew", "--token", fullToken)))
}

// The command is killed before it learns of the refusal, so it leaves refused IDs.
func TestRerunAfterAKillReplacesRefusedIDs(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	lines, fullToken := formatAnonymousLines(1, 3), f.mintToken("--right=write")
	f.startStalledPush(1, lines, "crew", "--token", f.mintToken("--right=write", "--event-type=other"))(os.Kill)
	f.mustRun(lines, "push", "crew", "--token", fullToken)
	require.Equal(t, listPayloads(lines), listPayloads(f.mustRun("", "export", "crew", "--token", fullToken)))
}

func TestRerunResumesOnANodeWithoutOutcomes(t *testing.T) {
	f := startClientFixture(t, nil)
	target, err := url.Parse(f.URL(0))
	require.NoError(t, err)
	oldNode := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.URL.Path = strings.Replace(request.Out.URL.Path, "/outcomes", "/unknown", 1)
	}})
	t.Cleanup(oldNode.Close)
	lines := formatAnonymousLines(1, 1030)
	f.startStalledPush(2, lines, "crew")(os.Kill)
	f.mustRun(lines, "push", "crew", "--url", oldNode.URL)
	f.requireStored("crew", lines)
}
