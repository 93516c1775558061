package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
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
	return regexp.MustCompile(`"data":.*`).FindAllString(lines, -1)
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
func (f *clientFixture) startStalledPush(requestNumber int64, input string, arguments ...string) (interrupt func(os.Signal)) {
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
	command.Stdin = strings.NewReader(input)
	require.NoError(f.t, command.Start())
	go func() { exited <- command.Wait() }()
	select {
	case <-committed:
	case err := <-exited:
		f.t.Fatalf("the push ended before request %d: %v", requestNumber, err)
	}
	return func(signal os.Signal) {
		require.NoError(f.t, command.Process.Signal(signal))
		require.Error(f.t, <-exited)
	}
}

func TestPushWithABadLineStoresNothing(t *testing.T) {
	f := startClientFixture(t, nil)
	valid := formatAnonymousLines(1, 1499) + testEventLine
	for _, badLine := range []string{`{"type":`, `{"type":"t"}`, `{"type":"t","data":"` + strings.Repeat("x", 1<<20) + `"}`, testEventLine} {
		f.writeFile("events.jsonl", valid+badLine)
		f.requireFailure("line 1501", "", "push", "crew", "events.jsonl")
		f.requireFailure("line 1501", valid+badLine, "push", "crew")
	}
	f.requireFailure("fit one push", valid, "push", "crew", "--base-seq=0")
	f.requireFailure("event id is empty", "", "push", "crew", "--type=t", "--data=1", "--id=")
	f.requireStored("crew", "")

	// This input exceeds the buffer in memory.
	padding := strings.Repeat(strings.Repeat(" ", 1<<16)+"\n", maxBufferedInputSize>>16)
	f.mustRun(valid+padding+formatAnonymousLines(1501, 2000), "push", "crew")
	assert.Equal(t, listPayloads(valid+formatAnonymousLines(1501, 2000)), listPayloads(f.mustRun("", "export", "crew")))
}

func TestInterruptedPushResumes(t *testing.T) {
	f := startClientFixture(t, nil)
	original := formatAnonymousLines(1, 3000)
	for _, signal := range []os.Signal{os.Kill, os.Interrupt} {
		storeID := signal.String()
		f.writeFile("events.jsonl", original)
		f.startStalledPush(1, "", storeID, "events.jsonl")(signal)
		f.startStalledPush(2, original, storeID)(signal)
		f.requireStored(storeID, formatAnonymousLines(1, 2048))
		unrelated := formatAnonymousLines(7000, 7001)
		f.mustRun(unrelated, "push", storeID)

		// The edit inserts lines, and deletes a stored line and one that is not stored.
		edited := formatAnonymousLines(5000, 5005) + formatAnonymousLines(2, 700) + formatAnonymousLines(6000, 6002) + formatAnonymousLines(701, 2999)
		output := f.mustRun(strings.ReplaceAll(edited, "\n", "\r\n"), "push", storeID)
		assert.Equal(t, 2047, strings.Count(output, `"duplicate":true`))
		f.requireStored(storeID, formatAnonymousLines(1, 1)+unrelated+edited)
	}
}

func TestSeparatePushesOfEqualEventsStaySeparate(t *testing.T) {
	f := startClientFixture(t, nil)
	line, arguments := formatAnonymousLines(1, 1), []string{"push", "crew", "--type=t", "--data=1"}
	interrupt := f.startStalledPush(1, "", arguments[1:]...)
	f.mustRun("", arguments...)
	f.mustRun(line, "push", "crew")
	f.requireStored("crew", strings.Repeat(line, 3))

	interrupt(os.Kill)
	output, err := f.newCommand(arguments...).CombinedOutput()
	require.NoError(t, err)
	assert.Contains(t, string(output), `Added 0 events to store "crew". It already had 1`)
	f.mustRun("", arguments...)
	f.requireStored("crew", strings.Repeat(line, 4))
}

func TestPushWithoutAStateDirectory(t *testing.T) {
	f := startClientFixture(t, nil)
	f.writeFile("file", "")
	f.requireFailure("set --state-dir", formatAnonymousLines(1, 1025), "push", "crew", "--state-dir=file")
	f.mustRun(formatAnonymousLines(1, 1024), "push", "crew", "--state-dir=file")
	f.mustRun(formatLines(1, 1025), "push", "crew", "--state-dir=file")
	f.requireStored("crew", formatAnonymousLines(1, 1024)+formatLines(1, 1025))
}

func TestRerunWithAnUnusableStateDirectoryStoresNothing(t *testing.T) {
	f := startClientFixture(t, nil)
	input, lockPath := formatAnonymousLines(1, 5), filepath.Join(f.directory, "state", "pushes", "LOCK")
	f.startStalledPush(1, input, "crew", "--state-dir=state")(os.Kill)
	// Unlike a file mode, this also stops root.
	require.NoError(t, os.Remove(lockPath))
	require.NoError(t, os.Mkdir(lockPath, 0o700))
	f.requireFailure("nothing was pushed", input, "push", "crew", "--state-dir=state")
	f.mustRun(input, "push", "other", "--state-dir=state")
	require.NoError(t, os.Remove(lockPath))
	f.mustRun(input, "push", "crew", "--state-dir=state")
	f.requireStored("crew", input)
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
