package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

var commitTimePattern = regexp.MustCompile(`,"committed_at":"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z"`)

func removeCommitTimes(text string) string { return commitTimePattern.ReplaceAllString(text, "") }

// parseCommitTimes returns the committed_at of each line, or the zero time.
func parseCommitTimes(t *testing.T, text string) (times []time.Time) {
	for line := range strings.Lines(text) {
		var event struct {
			CommittedAt time.Time `json:"committed_at"`
		}
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		times = append(times, event.CommittedAt)
	}
	return times
}

func TestCommitTimesAreEqualOnEveryInterfaceAndReplica(t *testing.T) {
	t.Parallel()
	f := &clientFixture{Cluster: testcluster.Start(t, testcluster.Options{NodeCount: 3, PartitionCount: 1, IsInMemory: true}), t: t, directory: t.TempDir()}
	api, err := apiclient.New(apiclient.Config{URLs: []string{f.URL((f.FindLeader("crew") + 1) % 3)}})
	require.NoError(t, err)
	var streamedMs []int64
	start := time.Now().Truncate(time.Millisecond)
	for message, err := range api.Stream(t.Context(), "crew", apiwire.Query{}) {
		require.NoError(t, err)
		if message.Kind == apiwire.KindEvent {
			streamedMs = append(streamedMs, message.CommitTimeMs)
		}
		if len(streamedMs) == 3 {
			break
		}
		f.mustRun("", "push", "crew", "--type=a", "--data=1", fmt.Sprint("--id=", len(streamedMs)))
	}
	times := parseCommitTimes(t, f.mustRun("", "export", "crew"))
	require.Len(t, times, 3)
	for index, committedAt := range times {
		assert.Equal(t, streamedMs[index], committedAt.UnixMilli())
		assert.WithinRange(t, committedAt, start, time.Now())
	}
	for nodeIndex := range 3 {
		replica, err := apiclient.New(apiclient.Config{URLs: []string{f.URL(nodeIndex)}})
		require.NoError(t, err)
		var page apiwire.Page
		require.Eventually(t, func() bool {
			page, err = replica.ReadPage(t.Context(), "crew", apiwire.Query{IsLocal: true, IsBackward: true})
			return err == nil && len(page.Events) == 3
		}, time.Minute, 10*time.Millisecond)
		for index, event := range page.Events {
			assert.Equal(t, streamedMs[2-index], event.CommitTimeMs)
		}
	}
}

func TestImportKeepsCommitTimesWithinTheirBounds(t *testing.T) {
	f := startClientFixture(t, nil)
	var input strings.Builder
	for index, fields := range []string{
		`"seq":1,`, `"committed_at":"2020-01-01T01:00:00.25+01:00",`, `"committed_at":"2019-01-01T00:00:00Z",`, `"seq":4,`, ``, `"committed_at":"2999-01-01T00:00:00Z",`,
	} {
		fmt.Fprintf(&input, `{%s"client_id":"c","id":"%d","type":"t","data":1}`+"\n", fields, index)
	}
	start, imported := time.Now().Truncate(time.Millisecond), time.Date(2020, 1, 1, 0, 0, 0, 250e6, time.UTC)
	f.mustRun(input.String(), "import", "crew", "-")
	exported := f.mustRun("", "export", "crew")
	times := parseCommitTimes(t, exported)
	assert.Equal(t, []time.Time{{}, imported, imported, imported}, times[:4])
	assert.WithinRange(t, times[4], start, time.Now())
	assert.Equal(t, times[4], times[5])

	f.mustRun(exported, "import", "copy", "-")
	assert.Equal(t, exported, f.mustRun("", "export", "copy"))
	f.requireFailure(`committed_at is "yesterday", expected a time in RFC 3339`, `{"id":"a","type":"t","data":1,"committed_at":"yesterday"}`, "import", "other", "-")
}

func TestImportNamesTheCommitTimesThatItCannotKeep(t *testing.T) {
	f := startClientFixture(t, nil)
	writeLines := func(years ...int) {
		var lines string
		for _, year := range years {
			lines += fmt.Sprintf(`{"client_id":"c","id":"%[1]d","type":"t","data":1,"committed_at":"%[1]d-01-01T00:00:00Z"}`+"\n", year)
		}
		f.writeFile("events.jsonl", lines)
	}
	importFile := func(flags ...string) string {
		output, err := f.newCommand(append([]string{"import", "crew", "events.jsonl"}, flags...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	writeLines(2019, 2999, 2020)
	f.requireFailure("line 2: committed_at is in the future", "", "import", "crew", "events.jsonl")
	assert.Empty(t, f.mustRun("", "export", "crew"))
	writeLines(2019, 2020)
	assert.NotContains(t, importFile(), "committed_at")
	writeLines(2018, 2022, 2021)
	assert.Contains(t, importFile("--after-seq=2"), "committed_at of 2 lines, from line 1 on")
}

func TestReadsStartAtATime(t *testing.T) {
	f := startClientFixture(t, nil)
	const eventCount, untimedCount, runCount = 6000, 1000, 1000 // several blocks, and runs that span them
	first := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	var input strings.Builder
	for index := range eventCount {
		committedAt := "null"
		if index >= untimedCount {
			committedAt = first.Add(time.Duration(index/runCount) * time.Hour).Format(`"` + time.RFC3339 + `"`)
		}
		fmt.Fprintf(&input, `{"seq":%d,"client_id":"c","id":"e.%d","type":"t","data":"%0300d","committed_at":%s}`+"\n", index+1, index, 0, committedAt)
	}
	f.mustRun(input.String(), "import", "crew", "-")
	for since, expectedCount := range map[string]int{
		"1970-01-01T00:00:00Z": 6000, "2000-01-01T00:00:00Z": 5000, "2020-01-01T01:00:00Z": 5000, "2020-01-01T01:00:00.0001Z": 4000,
		"2020-01-01T05:00:00+02:00": 3000, "2020-01-01T05:00:00Z": 1000, "2020-01-01T05:00:01Z": 0,
	} {
		assert.Equal(t, expectedCount, strings.Count(f.mustRun("", "export", "crew", "--since", since), "\n"), since)
		assert.Equal(t, expectedCount, strings.Count(f.mustRun("", "tail", "crew", "--since", since, "--type=t", "--no-follow"), "\n"), since)
	}
	for query, expectedStatus := range map[string]int{
		"since=2020-01-01T05:00:00+02:00": http.StatusOK, "since=2020-01-01": http.StatusBadRequest, "since=2020-01-01T00:00:00Z&after_seq=1": http.StatusBadRequest,
		"since=2999-01-01T00:00:00Z": http.StatusBadRequest, "since=" + time.Now().Add(time.Second).UTC().Format(time.RFC3339Nano): http.StatusOK,
	} {
		response, err := http.Get(f.URL(0) + "/v1/stores/crew/events?" + query)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, expectedStatus, response.StatusCode, query)
	}
}
