package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"time"
)

const importedEventCount, importedPayloadSize = 10_000, 1000

// buildCommand returns a command against urls, which is killed when ctx ends.
func (c *cluster) buildCommand(ctx context.Context, binary string, urls []string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, binary, append(arguments, "--url", strings.Join(urls, ","))...)
	if c.certificatePath != "" {
		command.Env = append(os.Environ(), "LINEAL_TOKEN="+getAdminToken(), "LINEAL_CA_FILE="+c.certificatePath)
	}
	return command
}

func (c *cluster) runLineal(ctx context.Context, binary string, urls []string, arguments ...string) error {
	output, err := c.buildCommand(ctx, binary, urls, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("lineal %v: %w: %.500s", arguments, err, output)
	}
	return nil
}

// exportWithKills continues one export file until ctx ends, and then completes it.
func (a *actor) exportWithKills(ctx, finalContext context.Context, c *cluster, binary, path string) {
	for ctx.Err() == nil {
		exportContext, cancel := context.WithTimeout(ctx, drawDuration(a.random, 4*time.Second))
		arguments := []string{"export", a.storeID, "-o", path, "--retry-timeout=-1s"}
		if a.random.IntN(3) > 0 {
			arguments = append(arguments, "--follow")
		}
		if err := c.runLineal(exportContext, binary, a.urls, arguments...); err != nil && exportContext.Err() == nil {
			a.addFailure("%v", err)
		}
		cancel()
	}
	if err := c.runLineal(finalContext, binary, a.urls, "export", a.storeID, "-o", path); err != nil {
		a.addFailure("%v", err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		a.addFailure("read export: %v", err)
	}
	for line := range strings.Lines(string(content)) {
		a.addJSONDelivery(line)
	}
}

// importWithKills repeats the import of one file until it succeeds. It counts as one push.
func (w *httpWriter) importWithKills(ctx, finalContext context.Context, c *cluster, binary, path string) error {
	var content []byte
	push := record{Kind: kindPush, Result: resultAccepted}
	for index, event := range w.generateIndependentBatch(importedEventCount, importedPayloadSize) {
		content = fmt.Appendf(content, `{"client_id": %q, "id": %q, "type": %q, "data": %s, "conflict_keys": []}`+"\n", event.ClientID, event.ID, event.Type, event.Data)
		push.Events = append(push.Events, summarizeEvent(new(event.ToLogEvent())).withSeq(uint64(index+1)))
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	for isComplete := false; !isComplete && w.isActive(finalContext); {
		sleep(ctx, drawDuration(w.random, 5*time.Second))
		timeout := recoveryTimeout
		if ctx.Err() == nil {
			timeout = drawDuration(w.random, 500*time.Millisecond)
		}
		importContext, cancel := context.WithTimeout(finalContext, timeout)
		err := c.runLineal(importContext, binary, w.urls, "import", w.storeID, path, "--retry-timeout=-1s")
		if isComplete = err == nil; isComplete {
			w.addRecord(push)
		} else if importContext.Err() == nil || timeout == recoveryTimeout {
			w.addFailure("%v", err)
		}
		cancel()
	}
	return nil
}

// deleteStore deletes a store with one event after delay. No later read may succeed, on any node.
// It repeats a deletion that is refused because its upload has failed, if a fault can explain that. archive is nil without one.
func (a *actor) deleteStore(ctx context.Context, delay time.Duration, archive *archiveState) {
	// The fault of a node can stop an upload too, but not that of each attempt.
	const maxUnexplainedRefusalCount = 2
	storeID, unexplainedRefusalCount := a.storeID+" deleted", 0
	allowRefusal := func(response []byte) bool {
		if archive == nil || !strings.Contains(string(response), `"upload_failed"`) {
			return false
		} else if !archive.bucket.hasRecentFault() {
			unexplainedRefusalCount++
		}
		return unexplainedRefusalCount <= maxUnexplainedRefusalCount
	}
	sendUntilAnswered := func(method, path, body string, expectedStatus int) {
		for a.isActive(ctx) {
			status, response, _ := sendRequest(ctx, method, pickOne(a.random, a.urls)+"/v1/"+path, strings.NewReader(body))
			if sleep(ctx, 100*time.Millisecond); status == expectedStatus {
				a.addRecord(record{Kind: kindDeletion, Result: fmt.Sprint(status)})
				return
			} else if !isRetryableStatus(status) && !allowRefusal(response) {
				a.addFailure("%s %s: expected status=%d, got %d: %.200s", method, path, expectedStatus, status, response)
			}
		}
	}
	eventsPath := "stores/" + url.PathEscape(storeID) + "/events"
	push := `{"client_id": "writer", "base_seq": 0, "events": [{"id": "e.1", "type": "t", "data": 1}]}`
	sendUntilAnswered(http.MethodPost, eventsPath, push, http.StatusOK)
	sleep(ctx, delay)
	sendUntilAnswered(http.MethodPost, "admin/delete-store", fmt.Sprintf(`{"store_id": %q}`, storeID), http.StatusOK)
	for a.isActive(ctx) {
		sendUntilAnswered(http.MethodGet, eventsPath, "", http.StatusGone)
		sendUntilAnswered(http.MethodPost, eventsPath, push, http.StatusGone)
	}
}
