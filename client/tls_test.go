package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestReconnectionResumesTheTLSSession(t *testing.T) {
	t.Parallel()
	resumptions := make(chan bool, 100)
	secure := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		resumptions <- request.TLS.DidResume
		response.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(secure.Close)
	server := client.Server{TLSConfig: secure.Client().Transport.(*http.Transport).TLSClientConfig}
	openStore(t, []string{secure.URL}, client.Options{Server: server})
	require.False(t, receiveValue(t, resumptions))
	// A second attempt may start before the first has its ticket.
	for attemptCount := 1; !receiveValue(t, resumptions); attemptCount++ {
		require.Less(t, attemptCount, 8)
	}
}
