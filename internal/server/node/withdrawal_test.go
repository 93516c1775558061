package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func TestWithdrawnKeyEndsOpenStreamsAndConnections(t *testing.T) {
	t.Parallel()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	var keys atomic.Value
	keys.Store(fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":"leaked","x":%q}`, base64.RawURLEncoding.EncodeToString(publicKey)))
	issuer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `{"keys":[%s]}`, keys.Load())
	}))
	t.Cleanup(issuer.Close)
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true, Configure: func(config *node.Config) { config.Auth.JWKSURL = issuer.URL }})
	signToken := func(keyID string) string {
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"aud": auth.DefaultAudience, "exp": time.Now().Add(time.Hour).Unix(), "lineal": auth.AllPermissions()})
		token.Header["kid"] = keyID
		signed, err := token.SignedString(privateKey)
		require.NoError(t, err)
		return signed
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	// With a fixed receive buffer, the node cannot send a large response before it is read.
	transport := &http.Transport{DisableCompression: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetReadBuffer(64 << 10)
	}}
	defer transport.CloseIdleConnections()
	openResponse := func(path, token string) *http.Response {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, cluster.URL(0)+"/v1/stores/"+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		return response
	}
	token := signToken("leaked")
	stream := openResponse("crew/stream", token)
	defer stream.Body.Close()
	require.Equal(t, http.StatusOK, stream.StatusCode)
	device, err := client.Open(client.Options{
		StoreID: "crew", Storage: client.InMemory(),
		Server: client.Server{URLs: cluster.URLs(), Token: func(context.Context) (string, error) { return token, nil }},
	})
	require.NoError(t, err)
	defer device.Close()
	require.NoError(t, device.WaitUntilSynced(ctx))

	api, err := apiclient.New(apiclient.Config{URLs: cluster.URLs(), GetToken: func(context.Context) (string, error) { return token, nil }})
	require.NoError(t, err)
	photo := eventlog.Event{ID: "a", Type: "t", Data: []byte(`"` + strings.Repeat("x", 1_000_000) + `"`)}
	_, err = api.Push(ctx, "photos", apiwire.Push{ClientID: "c", Events: []eventlog.Event{photo}})
	require.NoError(t, err)
	page := openResponse("photos/events", token)
	defer page.Body.Close()
	require.Equal(t, http.StatusOK, page.StatusCode)

	keys.Store("")
	// An unknown key makes the node fetch the set.
	require.NoError(t, openResponse("crew/stream", signToken("unknown")).Body.Close())
	text, err := io.ReadAll(stream.Body)
	require.NoError(t, err)
	assert.Contains(t, string(text), "unauthenticated")
	_, err = io.Copy(io.Discard, page.Body)
	assert.Error(t, err, "the whole page arrived")
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Error(t, device.Status().LastError) }, testcluster.Timeout, 10*time.Millisecond)
}
