package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// formatAnonymousLines returns events without IDs. Every third line is identical.
func formatAnonymousLines(firstNumber, lastNumber int) string {
	var text strings.Builder
	for number := firstNumber; number <= lastNumber; number++ {
		fmt.Fprintf(&text, `{"type":"t","data":%d}`+"\n", number*min(number%3, 1))
	}
	return text.String()
}

func listPayloads(lines string) []string {
	return regexp.MustCompile(`"data":.*`).FindAllString(removeCommitTimes(lines), -1)
}

// requireStored ignores the order of the events.
func (f *clientFixture) requireStored(storeID, expectedLines string) {
	f.t.Helper()
	expected, actual := listPayloads(expectedLines), listPayloads(f.mustRun("", "export", storeID))
	slices.Sort(expected)
	slices.Sort(actual)
	require.True(f.t, slices.Equal(expected, actual), "store %q has %d events that differ from the %d expected", storeID, len(actual), len(expected))
}

// startStalledPush returns once the node has committed or refused request number requestNumber, whose response the command never gets.
func (f *clientFixture) startStalledPush(requestNumber int64, input string, arguments ...string) (interrupt func(os.Signal) (message string)) {
	target, err := url.Parse(f.URL(0))
	require.NoError(f.t, err)
	proxy, committed, exited := httputil.NewSingleHostReverseProxy(target), make(chan struct{}), make(chan error, 1)
	var requestCount atomic.Int64
	proxy.ModifyResponse = func(response *http.Response) error {
		isFinal := response.StatusCode == http.StatusOK || response.StatusCode == http.StatusForbidden
		if strings.HasSuffix(response.Request.URL.Path, "/events") && isFinal && requestCount.Add(1) == requestNumber {
			close(committed)
			<-response.Request.Context().Done()
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	f.t.Cleanup(server.Close)
	command := f.newCommand(append([]string{"push", "--url", server.URL}, arguments...)...)
	var message strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &message
	require.NoError(f.t, command.Start())
	go func() { exited <- command.Wait() }()
	select {
	case <-committed:
	case err := <-exited:
		f.t.Fatalf("the push ended before request %d: %v", requestNumber, err)
	}
	return func(signal os.Signal) string {
		require.NoError(f.t, command.Process.Signal(signal))
		require.Error(f.t, <-exited)
		return message.String()
	}
}

func TestPushWithABadLineStoresNothing(t *testing.T) {
	f := startClientFixture(t, nil)
	valid := formatAnonymousLines(1, 1499) + testEventLine
	for _, badLine := range []string{`{"type":`, `{"type":"t"}`, `{"type":"t","data":"` + strings.Repeat("x", 1<<20) + `"}`, testEventLine} {
		f.writeFile("events.jsonl", valid+badLine)
		f.requireFailure("line 1501", "", "push", "crew", "--run-id=run", "events.jsonl")
		f.requireFailure("line 1501", valid+badLine, "push", "crew", "--run-id=run")
	}
	f.requireFailure("fit one push", valid, "push", "crew", "--run-id=run", "--base-seq=0")
	f.requireFailure(`line 2 has no "id"`, testEventLine+valid, "push", "crew")
	f.requireFailure(`"run.2" of client "cli" is also on line 1`, `{"id":"run.2","type":"t","data":1}`+"\n"+valid, "push", "crew", "--run-id=run")
	f.requireFailure("--run-id is empty", valid, "push", "crew", "--run-id=")
	f.requireFailure("line 100 with --run-id", valid, "push", "crew", "--run-id="+strings.Repeat("x", 253))
	f.requireFailure("use --id", "", "push", "crew", "--type=t", "--data=1", "--run-id=run")
	f.requireFailure("event id is empty", "", "push", "crew", "--type=t", "--data=1", "--id=")
	f.requireStored("crew", "")

	// This input exceeds the buffer in memory.
	padding := strings.Repeat(strings.Repeat(" ", 1<<16)+"\n", maxBufferedInputSize>>16)
	f.mustRun(valid+padding+formatAnonymousLines(1501, 2000), "push", "crew", "--run-id=run")
	assert.Equal(t, listPayloads(valid+formatAnonymousLines(1501, 2000)), listPayloads(f.mustRun("", "export", "crew")))
}

func TestInterruptedPushResumes(t *testing.T) {
	f := startClientFixture(t, nil)
	original := formatAnonymousLines(1, 3000)
	for _, signal := range []os.Signal{os.Kill, os.Interrupt} {
		storeID := signal.String()
		f.writeFile("events.jsonl", original)
		f.startStalledPush(1, "", storeID, "--run-id=first", "events.jsonl")(signal)
		f.startStalledPush(2, original, storeID, "--run-id=first")(signal)
		f.requireStored(storeID, formatAnonymousLines(1, 2048))

		// Another input with equal lines is no rerun, and an edited one stores nothing.
		unrelated := formatAnonymousLines(1, 2500)
		assert.NotContains(t, f.mustRun(unrelated, "push", storeID, "--run-id=second"), `"duplicate":true`)
		f.requireFailure("was used for other input", formatAnonymousLines(2, 3000), "push", storeID, "--run-id=first")

		output := f.mustRun("\uFEFF"+strings.ReplaceAll(original, "\n", "\r\n\r\n"), "push", storeID, "--run-id=first")
		assert.Equal(t, 2048, strings.Count(output, `"duplicate":true`))
		f.requireStored(storeID, unrelated+original)
	}
}

func TestInterruptedPushOfOneEventNamesItsID(t *testing.T) {
	f := startClientFixture(t, nil)
	line, arguments := formatAnonymousLines(1, 1), []string{"push", "crew", "--type=t", "--data=1"}
	message := f.startStalledPush(1, "", arguments[1:]...)(os.Interrupt)
	f.mustRun("", arguments...)
	f.requireStored("crew", line+line)

	match := regexp.MustCompile(`retry with --id (\w+),`).FindStringSubmatch(message)
	require.NotNil(t, match, message)
	assert.Contains(t, f.mustRun("", append(arguments, "--id", match[1])...), `"seq":1,"duplicate":true`)
	f.requireStored("crew", line+line)
}

func TestRefusedPushNamesTheStoredEvents(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	narrowToken, fullToken := f.mintToken("--right=write", "--event-type=t"), f.mintToken("--right=write")
	stored := formatAnonymousLines(1, 1024)
	rest := formatAnonymousLines(1025, 1030) + `{"type":"approved","data":1}` + "\n"
	for _, token := range []string{narrowToken, fullToken} {
		f.requireFailure("the first 1024 events are stored", stored+rest, "push", "crew", "--run-id=first", "--token", token)
	}
	f.mustRun(rest, "push", "crew", "--run-id=second", "--token", fullToken)
	require.Equal(t, listPayloads(stored+rest), listPayloads(f.mustRun("", "export", "crew", "--token", fullToken)))
}

func TestPushOnABaseCursor(t *testing.T) {
	f := startClientFixture(t, nil)
	f.mustRun(formatLines(1, 2), "push", "crew")
	base := "--base-cursor=" + regexp.MustCompile(`"cursor":"([^"]+)"`).FindStringSubmatch(f.mustRun("", "tail", "crew", "-n1", "--no-follow"))[1]
	f.mustRun(formatLines(3, 3), "push", "crew", base)
	f.requireFailure("server_ahead", formatLines(4, 4), "push", "crew", base)
	f.mustRun(formatLines(1, 2), "push", "other")
	f.requireFailure("history_mismatch", formatLines(3, 3), "push", "other", base)
}

func TestZeroPaddedNumbersAreDecimal(t *testing.T) {
	f := startClientFixture(t, nil)
	f.mustRun(formatLines(1, 10), "push", "crew")
	f.mustRun(formatLines(11, 20), "push", "crew", "--base-seq=0010")
	assert.Equal(t, listPayloads(formatLines(10, 12)), listPayloads(f.mustRun("", "export", "crew", "--after-seq=009", "--until-seq", "012")))
	f.requireFailure("--nodes is 70,", "", "dev", "--nodes=070")
	f.requireFailure("decimal", "", "export", "crew", "--until-seq=-1")
}

func TestCorrectedImportFromAPipeStoresEachEventOnce(t *testing.T) {
	f := startClientFixture(t, nil)
	for _, storeID := range []string{"corrected", "shifted"} {
		f.requireFailure("line 1501", formatLines(1, 1500)+"{\n", "import", storeID)
	}
	f.mustRun(formatLines(1, 2000), "import", "corrected")
	f.requireStored("corrected", formatLines(1, 2000))

	shifted := formatLines(9000, 9000) + formatLines(1, 2000)
	f.requireFailure("with lineal push", shifted, "import", "shifted", "--after-seq=0")
	f.requireFailure(`"e.1"`, shifted, "import", "shifted", "--after-seq=1500")
	f.mustRun(shifted, "push", "shifted")
	f.requireStored("shifted", shifted)
}
