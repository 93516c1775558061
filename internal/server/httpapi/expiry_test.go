package httpapi_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/auth"
)

// shortLifetime covers the start of a request on a busy machine. The claim has whole seconds.
const shortLifetime = 4 * time.Second

func TestBodyThatArrivesAfterTheExpiryHasNoEffect(t *testing.T) {
	f := startAuthenticatedFixture(t)
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "c", Events: []eventlog.Event{{ID: "run.1", Type: "t", Data: []byte("1")}}})
	require.NoError(t, err)
	token, expiry := mintToken(t, authConfig, shortLifetime, auth.AllPermissions()), time.After(shortLifetime)
	bodies := map[net.Conn]string{}
	for path, body := range map[string]string{
		eventsPath:                           `{"client_id":"c","base_seq":1,"events":[{"id":"run.2","type":"t","data":1}]}`,
		apiwire.AdminPrefix + "delete-store": `{"store_id":"crew"}`,
	} {
		conn := f.dial()
		bodies[conn] = body
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", path, token, len(body))
	}
	<-expiry
	for conn, body := range bodies {
		fmt.Fprint(conn, body)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		response.Body.Close()
		assert.Contains(t, string(text), `"code":"unauthenticated"`)
	}
	// This push follows any that the node has submitted.
	results, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "c", BaseSeq: 1, Events: []eventlog.Event{{ID: "run.3", Type: "t", Data: []byte("1")}}})
	require.NoError(t, err)
	assert.EqualValues(t, 2, results[0].Seq)
}

func TestAppendIsNotSubmittedAfterItsDeadline(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.Equal(t, http.StatusOK, f.push("c", 0, "run.1").status)
	ctx, cancel := context.WithDeadline(f.ctx, time.Now())
	defer cancel()
	record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "c", ID: "run.2", Type: "t", Data: []byte("1")})
	wait := f.Node(0).Backend.StartAppend(ctx, storeID, sequencer.AppendRequest{BaseSeq: 1, Records: record})
	require.Equal(t, http.StatusOK, f.push("c", 1, "run.3").status)
	_, err := wait()
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestPageEndsAtTokenExpiry(t *testing.T) {
	checkResponseEndsAtTokenExpiry(t, "GET "+eventsPath, "")
}

func TestBatchReadEndsAtTokenExpiry(t *testing.T) {
	checkResponseEndsAtTokenExpiry(t, "POST /v1/store-events", `{"stores":[{"store_id":"crew"}]}`)
}

func checkResponseEndsAtTokenExpiry(t *testing.T, target, body string) {
	f := startAuthenticatedFixture(t)
	require.NoError(t, f.importEvents(0, generateLargeEvents(2)))
	token, expiry := mintToken(t, authConfig, shortLifetime, auth.AllPermissions()), time.After(shortLifetime)
	conn := f.dial()
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", target, token, len(body), body)
	<-expiry
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NotEqual(t, http.StatusBadRequest, response.StatusCode)
	assert.True(t, err != nil || response.StatusCode != http.StatusOK, "the whole page of %d bytes arrived", response.ContentLength)
}
