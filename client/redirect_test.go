package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestConnectionFollowsNoHTTPRedirectOutOfTLS(t *testing.T) {
	t.Parallel()
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request arrived without TLS") }))
	defer plain.Close()
	attempts := make(chan struct{}, 100)
	secure := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		attempts <- struct{}{}
		http.Redirect(response, request, plain.URL, http.StatusTemporaryRedirect)
	}))
	defer secure.Close()
	store, err := client.Open(client.Options{
		StoreID: storeID, Storage: client.InMemory(), Reduce: reduceSlots,
		Server: client.Server{URLs: []string{secure.URL}, TLSConfig: secure.Client().Transport.(*http.Transport).TLSClientConfig},
	})
	require.NoError(t, err)
	defer store.Close()
	for range 3 {
		receiveValue(t, attempts)
	}
}
