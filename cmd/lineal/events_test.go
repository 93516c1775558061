package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

// clientFixture runs client commands as processes against a node in the test's process.
type clientFixture struct {
	*testcluster.Cluster
	t         *testing.T
	directory string
	// variables extends the environment of commands.
	variables []string
}

func startClientFixture(t *testing.T, configure func(*node.Config)) *clientFixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true, Configure: configure})
	return &clientFixture{Cluster: cluster, t: t, directory: t.TempDir()}
}

func (f *clientFixture) newCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(f.t, err)
	command := exec.CommandContext(f.t.Context(), executable, arguments...)
	command.Dir, command.Env = f.directory, []string{runsMainVariable + "=1", "LINEAL_URL=" + f.URL(0), "HOME=" + f.directory, "GORACE=atexit_sleep_ms=0"}
	command.Env = append(command.Env, f.variables...)
	return command
}

// run returns the standard output, or an error with the standard error.
func (f *clientFixture) run(input string, arguments ...string) (string, error) {
	var diagnostics bytes.Buffer
	command := f.newCommand(arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &diagnostics)
	}
	return string(output), err
}

func (f *clientFixture) mustRun(input string, arguments ...string) string {
	f.t.Helper()
	output, err := f.run(input, arguments...)
	require.NoError(f.t, err)
	return output
}

func (f *clientFixture) requireFailure(expected, input string, arguments ...string) {
	f.t.Helper()
	_, err := f.run(input, arguments...)
	require.ErrorContains(f.t, err, expected)
}

func (f *clientFixture) writeFile(name, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, name), []byte(content), 0o600))
}

func (f *clientFixture) readFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(f.directory, name)) // A missing file reads as empty.
	return string(content)
}

// formatLines returns the exported form of the events firstSeq to lastSeq.
func formatLines(firstSeq, lastSeq int) string {
	var text strings.Builder
	for seq := firstSeq; seq <= lastSeq; seq++ {
		fmt.Fprintf(&text, `{"seq":%d,"client_id":"c","id":"e.%d","type":"t%d","data":{"padding": "%0300d"}}`+"\n", seq, seq, seq%2, seq)
	}
	return text.String()
}

func TestPushAndTail(t *testing.T) {
	f := startClientFixture(t, nil)
	single := []string{"push", "crew", "--type=a", "--data", `{"n": 1}`, "--id=first", "--conflict-key=job/1,2"}
	assert.JSONEq(t, `{"id":"first","seq":1,"duplicate":false}`, f.mustRun("", single...))
	assert.JSONEq(t, `{"id":"first","seq":1,"duplicate":true}`, f.mustRun("", single...))
	f.requireFailure("server_ahead", "", "push", "crew", "--type=a", "--data=1", "--base-seq=0")
	f.requireFailure("not JSON", "", "push", "crew", "--type=a", "--data={")
	f.requireFailure("line 2", "{\"type\":\"b\",\"data\":1}\n{\"type\":\"b\"}", "push", "crew", "--run-id=b")
	results := f.mustRun(strings.Repeat(`{"type":"b","data":2}`+"\r\n", eventlog.MaxPushEventCount+1), "push", "crew", "--run-id=b")
	assert.Equal(t, eventlog.MaxPushEventCount+1, strings.Count(results, `"duplicate":false`))

	assert.Regexp(t, `^\{"seq":1025,.*\n\{"seq":1026,.*\n$`, f.mustRun("", "tail", "crew", "-n2", "--no-follow"))
	first := f.mustRun("", "tail", "crew", "--type=a", "--no-follow")
	before, cursor, _ := strings.Cut(strings.TrimSuffix(removeCommitTimes(first), "\"}\n"), `,"cursor":"`)
	assert.Equal(t, `{"seq":1,"client_id":"cli","id":"first","type":"a","data":{"n": 1},"conflict_keys":["job/1,2"]`, before)
	assert.Equal(t, 1025, strings.Count(f.mustRun("", "tail", "crew", "--cursor", cursor, "--no-follow"), "\n"))
	f.requireFailure("history_mismatch", "", "tail", "other", "--cursor", cursor)
}

func TestImportChecksTheFileFirst(t *testing.T) {
	f := startClientFixture(t, nil)
	for expected, lastLine := range map[string]string{
		"line 2001: expected one complete JSON object":           `{"client_id":`,
		"line 2001: seq is 2002, expected 2001":                  formatLines(2002, 2002),
		`line 2001: event "e.7" of client "c" is also on line 7`: `{"client_id":"c","id":"e.7","type":"t","data":1}`,
	} {
		f.writeFile("bad.jsonl", formatLines(1, 2000)+lastLine)
		f.requireFailure(expected, "", "import", "crew", "bad.jsonl")
	}
	assert.Empty(t, f.mustRun("", "export", "crew"))
}

func TestImportContinuesAStore(t *testing.T) {
	f := startClientFixture(t, nil)
	for _, part := range []string{formatLines(1, 900), formatLines(1, 1500), formatLines(1400, 2000)} {
		f.mustRun(part, "import", "crew")
	}
	require.Equal(t, formatLines(1, 2000), f.mustRun("", "export", "crew"))

	const unnumbered = `{"id":"a","type":"new","data":1}`
	f.requireFailure("--after-seq", unnumbered, "import", "crew", "--client-id=d")
	f.mustRun(unnumbered, "import", "crew", "--client-id=d", "--after-seq=2000")
	assert.Equal(t, `{"seq":2001,"client_id":"d","id":"a","type":"new","data":1}`+"\n", removeCommitTimes(f.mustRun("", "export", "crew", "--type=new")))
	assert.Equal(t, formatLines(11, 20), f.mustRun("", "export", "crew", "--after-seq=10", "--until-seq=20"))
}

func TestExportRefusesAFileBeyondUntilSeq(t *testing.T) {
	f := startClientFixture(t, nil)
	f.mustRun(formatLines(1, 10), "import", "crew")
	for range 2 {
		f.mustRun("", "export", "crew", "--output=out.jsonl", "--until-seq=10")
		f.mustRun("", "export", "crew", "--output=empty.jsonl", "--after-seq=8", "--until-seq=5")
	}
	f.requireFailure("already at seq 10, after --until-seq 5", "", "export", "crew", "--output=out.jsonl", "--until-seq=5")
	assert.Equal(t, formatLines(1, 10), f.readFile("out.jsonl"))
	f.mustRun("", "export", "crew", "--output=out.jsonl")
	f.mustRun("", "export", "crew", "--output=out.jsonl", "--until-seq=5", "--overwrite")
	assert.Equal(t, formatLines(1, 5), f.readFile("out.jsonl"))
}

func TestExportResumesAfterKill(t *testing.T) {
	const roundCount, roundEventCount = 12, 3000
	f := startClientFixture(t, nil)
	random := rand.New(rand.NewPCG(1, 2))
	waitForSize := func(size int) {
		require.Eventually(t, func() bool {
			info, err := os.Stat(filepath.Join(f.directory, "out.jsonl"))
			return err == nil && info.Size() >= int64(size)
		}, testcluster.Timeout, time.Millisecond)
	}
	var expected string
	for round := range roundCount {
		added := formatLines(round*roundEventCount+1, (round+1)*roundEventCount)
		f.mustRun(added, "import", "crew")
		exporter := f.newCommand("export", "crew", "--output=out.jsonl", "--follow")
		require.NoError(t, exporter.Start())
		// The kill lands during the copy or, after the delay, around a checkpoint.
		waitForSize(len(expected) + random.IntN(len(added)))
		time.Sleep(time.Duration(round%2*random.IntN(200)) * time.Millisecond)
		require.NoError(t, exporter.Process.Kill())
		require.ErrorContains(t, exporter.Wait(), "killed")
		expected += added
	}
	exporter := f.newCommand("export", "crew", "--output=out.jsonl", "--follow")
	require.NoError(t, exporter.Start())
	added := formatLines(roundCount*roundEventCount+1, roundCount*roundEventCount+5)
	f.mustRun(added, "push", "crew")
	expected += added
	waitForSize(len(expected) + 5*len(`,"committed_at":"2027-01-10T08:00:00.000Z"`))
	require.NoError(t, exporter.Process.Signal(syscall.SIGTERM))
	require.NoError(t, exporter.Wait())
	require.True(t, expected == removeCommitTimes(f.readFile("out.jsonl")), "the export differs from the input")

	f.requireFailure("--overwrite", "", "export", "other", "--output=out.jsonl")
	replacement := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true})
	f.requireFailure("history_mismatch", "", "export", "crew", "--output=out.jsonl", "--url", replacement.URL(0))
	require.True(t, expected == removeCommitTimes(f.readFile("out.jsonl")), "a refused export has changed the file")
}

func TestTokenCommand(t *testing.T) {
	secret := strings.Repeat("s", auth.MinSecretSize)
	f := startClientFixture(t, func(config *node.Config) { config.Auth.Secret = []byte(secret) })
	f.writeFile("secret", "\uFEFF"+secret+"\r\n")
	f.requireFailure("--store-prefix is empty", "", "token", "--jwt-secret-file=secret", "--store-prefix=")
	f.writeFile("token", f.mustRun("", "token", "--jwt-secret-file=secret", "--right=write", "--store-prefix=crew/", "--client-id=cli"))

	f.mustRun("", "push", "crew/1", "--type=t", "--data=1", "--token-file=token")
	f.requireFailure("token is missing", "", "push", "crew/1", "--type=t", "--data=1")
	f.requireFailure("not bound to client_id", "", "push", "crew/1", "--type=t", "--data=1", "--token-file=token", "--client-id=other")
	f.requireFailure("no admin right", formatLines(1, 1), "import", "crew/2", "--token-file=token")
}

// buildLimitEvents returns events at every limit, and payloads that re-encoding would change.
func buildLimitEvents(clientID string) (events []eventlog.Event) {
	var keys eventlog.Scope
	for index := range eventlog.MaxKeyCount {
		keys = append(keys, fmt.Sprintf("%03d%s", index, strings.Repeat(`"`, eventlog.MaxNameSize-3)))
	}
	fillNested := func(filler string) string {
		return strings.Repeat("[", eventlog.MaxDataDepth) + strings.Repeat(filler, eventlog.MaxDataSize-2*eventlog.MaxDataDepth) + strings.Repeat("]", eventlog.MaxDataDepth)
	}
	for _, data := range []string{
		fillNested("\r"), fillNested("\n"), `"` + strings.Repeat(`\\`, eventlog.MaxDataSize/2-1) + `"`,
		"{\"z\": 1.0,\r\n\"a\": 9007199254740993,\n\n\t\"a\": \"\\u0000\\ud800<>&😀\u0085\u2028\u2029\"}", "null",
	} {
		events = append(events, eventlog.Event{ClientID: clientID, Type: strings.Repeat("😀", eventlog.MaxNameSize/4), Data: []byte(data), ConflictKeys: keys})
	}
	return events
}

func TestEventsAtEveryLimitReadBackEverywhere(t *testing.T) {
	f := startClientFixture(t, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 4*testcluster.Timeout)
	defer cancel()
	storeID, clientID := strings.Repeat("/%?#", eventlog.MaxNameSize/4), strings.Repeat(`\`, eventlog.MaxNameSize)
	api, err := apiclient.New(apiclient.Config{URLs: f.URLs()})
	require.NoError(t, err)
	received := make(chan []byte, 16)
	device, err := client.Open(client.Options{
		StoreID: storeID, ClientID: clientID, Storage: client.InMemory(), Server: client.Server{URLs: f.URLs()},
		OnConfirmed: func(records []client.Record) {
			for index := range records {
				received <- jsonlines.AppendLine(nil, &records[index].Event, 0, nil)
			}
		},
	})
	require.NoError(t, err)
	defer device.Close()

	// Each event is written over HTTP and over the WebSocket.
	var expected []byte
	var eventCount uint64
	for index, event := range buildLimitEvents(clientID) {
		event.ID, event.Seq = fmt.Sprintf("%d%s", index, strings.Repeat("x", eventlog.MaxNameSize-1)), eventCount+1
		_, err := api.Push(ctx, storeID, apiwire.Push{ClientID: clientID, BaseSeq: eventCount, Events: []eventlog.Event{event}})
		require.NoError(t, err)
		expected = jsonlines.AppendLine(expected, &event, 0, nil)

		receipt, err := device.Commit(client.Event{Type: event.Type, Data: event.Data, ConflictKeys: event.ConflictKeys})
		require.NoError(t, err)
		_, err = receipt.Wait(ctx)
		require.NoError(t, err)
		eventCount += 2
		event.ID, event.Seq = receipt.ID, eventCount
		expected = jsonlines.AppendLine(expected, &event, 0, nil)
	}

	actual := map[string][]byte{"export": []byte(f.mustRun("", "export", storeID))}
	for range eventCount {
		actual["WebSocket"] = append(actual["WebSocket"], <-received...)
	}
	for query := (apiwire.Query{}); query.Cursor == nil || query.Cursor.Seq < eventCount; {
		page, err := api.ReadPage(ctx, storeID, query)
		require.NoError(t, err)
		for _, event := range page.Events {
			actual["pages"] = jsonlines.AppendLine(actual["pages"], &event.Event, 0, nil)
		}
		query = query.ResumeAt(page.Cursor)
	}
	for line, err := range jsonlines.Read(ctx, strings.NewReader(f.mustRun("", "tail", storeID, "--no-follow")), jsonlines.Defaults{}) {
		require.NoError(t, err)
		actual["SSE and tail"] = jsonlines.AppendLine(actual["SSE and tail"], &line.Event, 0, nil)
	}
	// These store IDs have a meaning in URL paths.
	for command, copyID := range map[string]string{"import": "/", "push": ".."} {
		f.mustRun(string(expected), command, copyID)
		actual[command] = []byte(f.mustRun("", "export", copyID))
	}
	require.Len(t, actual, 6)
	for name, lines := range actual {
		assert.True(t, string(expected) == removeCommitTimes(string(lines)), "%s returned other events", name)
	}
}

func TestFormatProgress(t *testing.T) {
	assert.Equal(t, "Exporting: 500 events of 2000 (25%), 250/s", formatProgress("Exporting", 500, 2000, 2*time.Second))
	assert.Equal(t, "Checking: 500 events, 500/s", formatProgress("Checking", 500, 0, time.Second))
}
