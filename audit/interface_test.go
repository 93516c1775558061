package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

// callAPI posts body, if there is one, as `curl -d` does.
func callAPI(t *testing.T, url, body string) (status int, header http.Header, text string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, strings.NewReader(body))
	require.NoError(t, err)
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, string(content)
}

func formatPush(baseSeq int, events ...string) string {
	return fmt.Sprintf(`{"client_id": "tablet-7", "base_seq": %d, "events": [%s]}`, baseSeq, strings.Join(events, ","))
}

func formatEvent(id, data string) string {
	return fmt.Sprintf(`{"id": %q, "type": "t", "data": %s}`, id, data)
}

func TestDocumentedInterface(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	c, err := startCluster(t.Context(), linealBinary, directory, 3)
	require.NoError(t, err)
	defer func() { c.stop() }()
	const path = "/v1/stores/crew%2F7/"

	dropper, err := client.Open(client.Options{
		StoreID: "crew/7", ClientID: "tablet-7", Storage: client.InMemory(), Server: client.Server{URLs: c.urls},
		Rebase: func(client.View, *client.Event) client.Decision { return client.Drop("test") },
	})
	require.NoError(t, err)
	receipt, err := dropper.Commit(client.Event{Type: "t", Data: []byte("1")})
	require.NoError(t, err)
	_, err = receipt.Wait(t.Context())
	require.NoError(t, err)
	require.NoError(t, dropper.Close())

	var otherStore page
	_, _, text := callAPI(t, c.urls[0]+"/v1/stores/other/events", "")
	require.NoError(t, json.Unmarshal([]byte(text), &otherStore))

	first, second := formatEvent("a1", `{"job": 42}`), formatEvent("a2", "null")
	for index, step := range []struct {
		endpoint, body string
		status         int
		substring      string
	}{
		{"events", "", 200, `{"events":[],`},
		{"events", formatPush(0, first), 200, `{"results":[{"id":"a1","seq":1,"duplicate":false}]}`},
		{"events", formatPush(0, first), 200, `{"results":[{"id":"a1","seq":1,"duplicate":true}]}`},
		{"events", formatPush(0, second), 409, `"head_seq":1`},
		{"events", formatPush(0, `{"id": "a2", "type": "t", "data": 1, "conflict_keys": null}`), 409, `"code":"server_ahead"`},
		{"events", formatPush(0, `{"id": "a2", "type": "t", "data": 1, "conflict_keys": ["k"]}`), 409, `"code":"server_ahead"`},
		{"events", formatPush(1, second, formatEvent("a1", "2")), 409, `"code":"event_id_conflict"`},
		{"events", formatPush(1, formatEvent("a1", "2")), 409, `"seq":1`},
		{"events", formatPush(1, second, formatEvent(receipt.ID, "1")), 409, `"code":"event_dropped"`},
		{"events", formatPush(2, second), 409, `"code":"history_mismatch"`},
		{"events", formatPush(1, second, second), 400, `"code":"invalid_request"`},
		{"events", formatPush(1), 400, `"code":"invalid_request"`},
		{"events", formatPush(-1, second), 400, `"code":"invalid_request"`},
		{"events", formatPush(1, formatEvent("a2", "\"\xff\"")), 400, `"code":"invalid_request"`},
		{"events", formatPush(1, second, formatEvent("a3", `"`+strings.Repeat("x", maxPayloadSize-1)+`"`)), 413, `"code":"too_large"`},
		{"events", formatPush(1, formatEvent("a2", strings.Repeat("[", 65)+strings.Repeat("]", 65))), 413, `"code":"too_large"`},
		{"events?after_seq=1", "", 200, `"head_seq":1`}, // no part of a refused push has committed
		{"events", formatPush(0, `{"id": "b1", "type": "t", "data": 1, "conflict_keys": []}`), 200, `"seq":2`},
		{"events?wait_for_turn=true", formatPush(0, second), 409, `"turn":"`},
		{"events?after_seq=0&limit=1", "", 200, `{"events":[{"seq":1,"client_id":"tablet-7","id":"a1","type":"t","data":{"job": 42},"committed_at":"`},
		{"events?after_seq=3", "", 409, `"code":"history_mismatch"`},
		{"stream?after_seq=3", "", 409, `"code":"history_mismatch"`},
		{"events?cursor=" + otherStore.Cursor, "", 409, `"code":"history_mismatch"`},
		{"events?cursor=x", "", 400, `"code":"invalid_request"`},
	} {
		status, _, text := callAPI(t, c.urls[index%len(c.urls)]+path+step.endpoint, step.body)
		require.Equal(t, step.status, status, "step %d: %s", index, text)
		require.Contains(t, text, step.substring, "step %d", index)
	}

	t.Run("Last-Event-ID overrides the start", func(t *testing.T) {
		_, _, text := callAPI(t, c.urls[0]+path+"stream?until_seq=1", "")
		_, id, _ := strings.Cut(text, "id: ")
		id, _, _ = strings.Cut(id, "\n")
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.urls[1]+path+"stream?after_seq=0", nil)
		require.NoError(t, err)
		request.Header.Set("Last-Event-ID", id)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		scanner := bufio.NewScanner(response.Body)
		for scanner.Scan() && !strings.HasPrefix(scanner.Text(), "data:") {
		}
		require.Contains(t, scanner.Text(), `"seq":2`)
	})

	t.Run("a minority answers 503", func(t *testing.T) {
		require.NoError(t, c.Nodes[1].stop(syscall.SIGKILL))
		require.NoError(t, c.Nodes[2].stop(syscall.SIGKILL))
		for _, body := range []string{"", formatPush(0, first)} {
			status, header, text := callAPI(t, c.urls[0]+path+"events", body)
			// A duplicate needs no majority, because its first outcome is final.
			if body == "" || status != http.StatusOK {
				require.Equal(t, http.StatusServiceUnavailable, status, text)
				require.NotEmpty(t, header.Get("Retry-After"))
			}
		}
	})

	t.Run("dev stops its nodes and reuses their data", func(t *testing.T) {
		require.NoError(t, c.dev.Process.Signal(syscall.SIGINT))
		require.NoError(t, c.dev.Wait())
		require.False(t, c.Nodes[0].isRunning())
		restarted, err := startCluster(t.Context(), linealBinary, directory, 3)
		require.NoError(t, err)
		c = restarted
		_, _, text := callAPI(t, c.urls[2]+path+"events?after_seq=2", "")
		require.Contains(t, text, `"head_seq":2`)
	})
}
