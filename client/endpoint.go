package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/tlssession"
	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	tokenTimeout = 30 * time.Second
	// readRetryTimeout is how long an HTTP read tries the addresses before a page
	// fails or a stream reports that it is stale. It covers an election.
	readRetryTimeout = 5 * time.Second
	idleTimeout      = 30 * time.Second
	// maxReadBackoffExponent bounds the argument of getBackoff between the attempts of a stream or a feed.
	maxReadBackoffExponent = 4
)

var errTokenSource = errors.New("token source failed")

// endpoint is the access to one store on a cluster, shared by the WebSocket and
// the HTTP reads. It is safe for concurrent use.
type endpoint struct {
	storeID string
	server  Server
	// urls is in random order, which spreads devices over the nodes.
	urls     []string
	token    atomic.Pointer[string]
	sessions tlssession.Cache

	// Most devices never read over HTTP, so the client is created on first use.
	apiOnce   sync.Once
	api       *apiclient.Client
	transport atomic.Pointer[http.Transport]
}

func newEndpoint(storeID string, server Server) (*endpoint, error) {
	if err := eventlog.ValidateName("store ID", storeID); err != nil {
		return nil, err
	}
	e := &endpoint{storeID: storeID, server: server}
	for _, index := range rand.Perm(len(server.URLs)) {
		address, err := normalizeURL(server.URLs[index])
		if err != nil {
			return nil, err
		}
		e.urls = append(e.urls, address)
	}
	return e, nil
}

func normalizeURL(address string) (string, error) {
	parsed, err := url.Parse(strings.TrimSpace(address))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return "", fmt.Errorf("URL %q is not of the form http[s]://host[:port][/path]: %w", address, ErrInvalid)
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

// getToken returns the last token, unless a node has rejected it.
func (e *endpoint) getToken(ctx context.Context) (string, error) {
	if token := e.token.Load(); token != nil {
		return *token, nil
	}
	return e.fetchToken(ctx)
}

func (e *endpoint) fetchToken(ctx context.Context) (string, error) {
	if e.server.Token == nil {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, tokenTimeout)
	defer cancel()
	token, err := e.server.Token(ctx)
	if err != nil {
		return "", fmt.Errorf("%w: %w", errTokenSource, err)
	}
	e.token.Store(&token)
	return token, nil
}

func (e *endpoint) discardToken() { e.token.Store(nil) }

func (e *endpoint) newTransport() *http.Transport {
	transport := &http.Transport{
		DialContext: e.server.Dial, TLSClientConfig: e.sessions.CloneConfig(e.server.TLSConfig),
		TLSHandshakeTimeout: failover.MaxDialTimeout, IdleConnTimeout: idleTimeout, MaxIdleConnsPerHost: 2 * partRequestCount,
	}
	// The transport speaks HTTP/1.1, which WebSocket needs, whatever the app's config offers.
	transport.TLSClientConfig.NextProtos = nil
	if e.server.Dial == nil {
		transport.DialContext, transport.Proxy = (&net.Dialer{Timeout: failover.MaxDialTimeout}).DialContext, http.ProxyFromEnvironment
	}
	return transport
}

// getAPI requires at least one URL.
func (e *endpoint) getAPI() *apiclient.Client {
	e.apiOnce.Do(func() {
		e.transport.Store(e.newTransport())
		// It fails only for URLs that newEndpoint has refused.
		e.api, _ = apiclient.New(apiclient.Config{
			URLs: e.urls, HTTPClient: &http.Client{Transport: e}, GetToken: e.getToken, RetryTimeout: readRetryTimeout,
		})
	})
	return e.api
}

// readRecords calls handleBlock for each block of query. The slice records is valid until it returns.
func (e *endpoint) readRecords(ctx context.Context, query apiwire.Query, handleBlock func(block eventlog.Block, records []Record) error) error {
	var records []Record
	for block, err := range e.getAPI().ReadBlocks(ctx, e.storeID, query) {
		if err == nil {
			records, err = block.AppendRecords(records[:0], block.Start.Seq)
		}
		if err == nil {
			err = handleBlock(block, records)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RoundTrip makes the request after a rejected one ask for a new token.
func (e *endpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := e.transport.Load().RoundTrip(request)
	if err == nil && (response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden) {
		e.discardToken()
	}
	return response, err
}

func (e *endpoint) close() {
	if transport := e.transport.Load(); transport != nil {
		transport.CloseIdleConnections()
	}
}

// isPermanent reports whether retrying a failed read is pointless.
func (e *endpoint) isPermanent(err error) bool {
	if refusal, ok := errors.AsType[*apiwire.Error](err); ok {
		return !refusal.IsTemporary() && (refusal.Status != http.StatusUnauthorized || e.server.Token == nil)
	}
	return errors.Is(err, apiclient.ErrNoTrustedNode) || errors.Is(err, ErrHistoryMismatch)
}

// httpError lets errors.As find a *ServerError in an error of the HTTP API.
type httpError struct {
	error
	serverErr *ServerError
}

func (e httpError) Unwrap() []error { return []error{e.error, e.serverErr} }

func exposeServerError(err error) error {
	if refusal, ok := errors.AsType[*apiwire.Error](err); ok {
		return httpError{err, &ServerError{Code: refusal.Code, Message: refusal.Message, RetryAfterMs: uint32(refusal.RetryAfter.Milliseconds())}}
	}
	return err
}

// getErrorCode returns the code of the ServerError in err, or "".
func getErrorCode(err error) string {
	if serverErr, ok := errors.AsType[*ServerError](err); ok {
		return serverErr.Code
	}
	return ""
}

func isAuthenticationError(err error) bool {
	code := getErrorCode(err)
	return code == wire.CodeUnauthenticated || code == wire.CodeForbidden || code == wire.CodeTopicForbidden || errors.Is(err, errTokenSource)
}
