package httpapi_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node"
)

var authConfig = auth.Config{Secret: []byte(strings.Repeat("s", auth.MinSecretSize)), Audience: "lineal"}

func mintToken(t *testing.T, config auth.Config, lifetime time.Duration, permissions auth.Permissions) string {
	token, err := auth.Mint(config, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(lifetime)})
	require.NoError(t, err)
	return token
}

func startAuthenticatedFixture(t *testing.T) *fixture {
	f := startFixture(t, 1, func(config *node.Config) { config.Auth = authConfig })
	token := mintToken(t, authConfig, time.Hour, auth.AllPermissions())
	f.client = f.newClient(apiclient.Config{URLs: f.URLs(), GetToken: func(context.Context) (string, error) { return token, nil }})
	return f
}

// useWebSocket connects as the client "tablet" at head. It returns the code of the
// node's refusal, or "" after a Welcome or, with eventID, after that event has arrived.
func (f *fixture) useWebSocket(token string, head eventlog.Cursor, eventID string) (code string) {
	connection, _, err := websocket.Dial(f.ctx, f.URL(0)+wire.Path, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}}) //nolint:bodyclose // Dial owns the body.
	require.NoError(f.t, err)
	defer connection.CloseNow() //nolint:errcheck // The node may have closed it.
	send := func(message *wire.ClientMessage) {
		data, err := proto.Marshal(&wire.ClientEnvelope{Messages: []*wire.ClientMessage{message}})
		require.NoError(f.t, err)
		require.NoError(f.t, connection.Write(f.ctx, websocket.MessageBinary, data))
	}
	send(&wire.ClientMessage{Body: &wire.ClientMessage_Hello{Hello: &wire.Hello{AcceptsPartialBlocks: true, StoreId: storeID, ClientId: "tablet", CursorSeq: head.Seq, CursorHash: head.Hash, Token: token}}})
	for frameCount := 0; frameCount < 2; {
		_, data, err := connection.Read(f.ctx)
		require.NoError(f.t, err)
		var envelope wire.ServerEnvelope
		require.NoError(f.t, proto.Unmarshal(data, &envelope))
		for _, message := range envelope.GetMessages() {
			switch {
			case message.GetError() != nil:
				return message.GetError().GetCode()
			case message.GetRestart().GetChain() == 1:
				return message.GetRestart().GetCode()
			case message.GetWelcome() != nil && eventID == "":
				return ""
			case message.GetFrame() != nil:
				// The first frame resets the queue, and the second confirms the push.
				if frameCount++; frameCount == 1 {
					record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "tablet", ID: eventID, Type: "t", Data: []byte("1")})
					send(&wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: &wire.Push{Chain: 1, BaseSeq: head.Seq, Versions: []*wire.Version{{Record: record}}}}})
				}
			}
		}
	}
	return ""
}

// accessLevel orders what a token permits on the store, as the client "tablet".
type accessLevel int

const (
	unauthenticated accessLevel = iota
	noAccess
	readAccess
	writeAccess
	storeAdminAccess
	clusterAdminAccess
)

func TestAccessMatrix(t *testing.T) {
	f := startAuthenticatedFixture(t)
	require.NoError(t, f.importEvents(0, generateEvents(1)))
	blocks := buildBlocks(generateEvents(1), 1)
	status, err := f.Node(0).Status.DescribeNode(f.ctx)
	require.NoError(t, err)
	pageRequest, err := proto.Marshal(&backupwire.PageRequest{ClusterId: status.ClusterID})
	require.NoError(t, err)

	mintRule := func(rule auth.Rule, clientID string) string {
		return mintToken(t, authConfig, time.Hour, auth.Permissions{Rules: []auth.Rule{rule}, ClientIDs: []string{clientID}})
	}
	tokens := map[string]struct {
		token string
		level accessLevel
	}{
		"missing":          {"", unauthenticated},
		"malformed":        {"not.a.token", unauthenticated},
		"expired":          {mintToken(t, authConfig, -time.Second, auth.AllPermissions()), unauthenticated},
		"foreign secret":   {mintToken(t, auth.Config{Secret: []byte(strings.Repeat("x", 32)), Audience: "lineal"}, time.Hour, auth.AllPermissions()), unauthenticated},
		"foreign audience": {mintToken(t, auth.Config{Secret: authConfig.Secret, Audience: "other"}, time.Hour, auth.AllPermissions()), unauthenticated},
		"foreign store":    {mintRule(auth.Rule{Right: auth.Admin, Store: "cre"}, "tablet"), noAccess},
		"foreign prefix":   {mintRule(auth.Rule{Right: auth.Admin, StorePrefix: new("crew/")}, "tablet"), noAccess},
		"foreign client":   {mintRule(auth.Rule{Right: auth.Write, Store: storeID}, "phone"), readAccess},
		"read":             {mintRule(auth.Rule{Right: auth.Read, Store: storeID}, "tablet"), readAccess},
		"write":            {mintRule(auth.Rule{Right: auth.Write, StorePrefix: new("cr")}, "tablet"), writeAccess},
		"write all stores": {mintRule(auth.Rule{Right: auth.Write, StorePrefix: new("")}, "tablet"), writeAccess},
		"store admin":      {mintRule(auth.Rule{Right: auth.Admin, Store: storeID}, "phone"), storeAdminAccess},
		"cluster admin":    {mintToken(t, authConfig, time.Hour, auth.AllPermissions()), clusterAdminAccess},
	}
	for name, credential := range tokens {
		getExpected := func(required accessLevel) (status int, code string) {
			switch {
			case credential.level == unauthenticated:
				return http.StatusUnauthorized, wire.CodeUnauthenticated
			case credential.level < required:
				return http.StatusForbidden, wire.CodeForbidden
			}
			return http.StatusOK, ""
		}
		start, err := f.client.ReadHead(f.ctx, storeID)
		require.NoError(t, err)
		for eventID, required := range map[string]accessLevel{"": readAccess, "socket " + name: writeAccess} {
			head, err := f.client.ReadHead(f.ctx, storeID)
			require.NoError(t, err)
			_, expectedCode := getExpected(required)
			assert.Equal(t, expectedCode, f.useWebSocket(credential.token, head, eventID), "WebSocket push %q with token %q", eventID, name)
		}
		for _, endpoint := range []struct {
			method, path, body string
			required           accessLevel
		}{
			{http.MethodGet, eventsPath, "", readAccess},
			{http.MethodGet, eventsPath + "?local=true", "", readAccess},
			{http.MethodGet, "/v1/stores/crew/head", "", readAccess},
			{http.MethodGet, "/v1/stores/crew/stream?until_seq=1", "", readAccess},
			{http.MethodGet, "/v1/stores/crew/blocks", "", readAccess},
			{http.MethodGet, "/v1/stores/crew/next-block?local=true", "", readAccess},
			{http.MethodGet, "/v1/stores/crew/blocks/" + blocks[0].End.String(), "", readAccess},
			{http.MethodPost, eventsPath, fmt.Sprintf(`{"client_id":"tablet","base_seq":0,"events":[{"id":%q,"type":"t","data":1,"conflict_keys":[]}]}`, name), writeAccess},
			{http.MethodPost, importPath, encodeBlocks(blocks...), storeAdminAccess},
			{http.MethodGet, "/v1/admin/node", "", clusterAdminAccess},
			{http.MethodGet, "/v1/admin/cluster", "", clusterAdminAccess},
			{http.MethodGet, "/v1/admin/stores/crew", "", clusterAdminAccess},
			{http.MethodPost, "/v1/admin/delete-store", `{"store_id":"obsolete"}`, clusterAdminAccess},
			{http.MethodGet, backupwire.SourcePath, "", clusterAdminAccess},
			{http.MethodPost, backupwire.PagePath, string(pageRequest), clusterAdminAccess},
			{http.MethodPost, backupwire.RestorePath, "", clusterAdminAccess},
			{http.MethodGet, "/debug/pprof/", "", clusterAdminAccess},
			{http.MethodGet, "/debug/pprof/goroutine", "", clusterAdminAccess},
			{http.MethodGet, "/metrics", "", clusterAdminAccess},
		} {
			expectedStatus, _ := getExpected(endpoint.required)
			actual := f.send(endpoint.method, endpoint.path, endpoint.body, "Authorization", "Bearer "+credential.token)
			assert.Equal(t, expectedStatus, actual.status, "%s %s with token %q: %.200s", endpoint.method, endpoint.path, name, actual.body)
		}
		if expectedStatus, _ := getExpected(clusterAdminAccess); expectedStatus != http.StatusOK {
			// The check precedes routing, so it covers every present and future admin endpoint.
			for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodDelete} {
				assert.Equal(t, expectedStatus, f.send(method, "/v1/admin/any/path", "", "Authorization", "Bearer "+credential.token).status, name)
			}
		}
		expectedCount := 0
		if credential.level >= writeAccess {
			expectedCount = 2
		}
		assert.Len(t, f.readPages(apiwire.Query{Cursor: &start}), expectedCount, "events pushed with token %q", name)
	}
	for _, path := range []string{"/healthz", "/readyz", "/ui/", "/ui/main.js"} {
		assert.Equal(t, http.StatusOK, f.send(http.MethodGet, path, "").status)
	}
}

func TestStreamEndsAtTokenExpiry(t *testing.T) {
	f := startAuthenticatedFixture(t)
	const streamPath = "/v1/stores/crew/stream?access_token="
	f.requireError(f.send(http.MethodGet, streamPath+mintToken(t, authConfig, time.Hour, auth.AllPermissions()), ""), http.StatusUnauthorized, wire.CodeUnauthenticated)

	shortLived := mintToken(t, authConfig, 4*time.Second, auth.AllPermissions())
	var tokenCount atomic.Int64
	reader := f.newClient(apiclient.Config{URLs: f.URLs(), GetToken: func(context.Context) (string, error) {
		// The second call returns the expired token, as a cache would.
		if tokenCount.Add(1) <= 2 {
			return shortLived, nil
		}
		return mintToken(t, authConfig, time.Hour, auth.AllPermissions()), nil
	}})
	response := f.open(http.MethodGet, streamPath+shortLived, "")
	defer response.Body.Close()
	events := generateEvents(1)
	for message, err := range reader.Stream(f.ctx, storeID, apiwire.Query{UntilSeq: new(uint64(1))}) {
		require.NoError(t, err)
		if message.Kind == apiwire.KindStale {
			require.NoError(t, f.pushEvents(events))
		}
		if message.Kind == apiwire.KindEvent {
			assert.Equal(t, events[0], message.Event)
		}
	}
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Contains(t, string(body), `: closed {"error":{"code":"unauthenticated"`)
	assert.NotContains(t, string(body), "data:")
}

func TestForeignPagesAreRefused(t *testing.T) {
	const allowedOrigin = "https://app.example"
	f := startFixture(t, 1, func(config *node.Config) { config.Origins.AllowedOrigins = []string{allowedOrigin} })
	for _, path := range []string{eventsPath, "/v1/stores/crew/stream", wire.Path, "/v1/admin/node", "/debug/pprof/", "/metrics"} {
		for _, headers := range [][]string{{"Origin", "https://other.example"}, {"Host", "rebound.example"}, {"Sec-Fetch-Site", "cross-site"}} {
			for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodOptions} {
				refused := f.send(method, path, "", headers...)
				f.requireError(refused, http.StatusForbidden, wire.CodeForbidden)
				assert.Empty(t, refused.header.Get("Access-Control-Allow-Origin"))
			}
		}
	}
	preflight := f.send(http.MethodOptions, eventsPath, "", "Origin", allowedOrigin, "Access-Control-Request-Method", http.MethodPost)
	assert.Equal(t, http.StatusNoContent, preflight.status)
	assert.Contains(t, preflight.header.Get("Access-Control-Allow-Headers"), "Authorization")
	assert.Contains(t, preflight.header.Get("Access-Control-Allow-Headers"), "Lineal-Upload-Id")
	assert.Contains(t, preflight.header.Get("Access-Control-Expose-Headers"), "Lineal-Received-Size")
	assert.Equal(t, allowedOrigin, f.send(http.MethodGet, eventsPath, "", "Origin", allowedOrigin).header.Get("Access-Control-Allow-Origin"))
}

func TestNodeWithoutKeysIsUnavailableAndNotReady(t *testing.T) {
	provider := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(provider.Close)
	f := startFixture(t, 1, func(config *node.Config) { config.Auth.JWKSURL = provider.URL })
	token, err := jwt.New(jwt.SigningMethodEdDSA).SignedString(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	f.requireError(f.send(http.MethodGet, eventsPath, "", "Authorization", "Bearer "+token), http.StatusServiceUnavailable, wire.CodeUnavailable)
	assert.Equal(t, wire.CodeUnavailable, f.useWebSocket(token, eventlog.StartCursor(storeID), ""))
	assert.Contains(t, f.requireError(f.send(http.MethodGet, "/readyz", ""), http.StatusServiceUnavailable, wire.CodeUnavailable).Message, "JWKS")
}
