package runner

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/auth"
)

const (
	// requestCount bounds the concurrent requests of a preload or of reading the logs.
	requestCount = 64
	// retryTimeout is how long a request outside the load may go without progress.
	retryTimeout = 2 * time.Minute
	// probeTimeout bounds a request to one node, which may be paused.
	probeTimeout = time.Second
	// topologyTimeout allows for the handshakes of all generators with all nodes.
	topologyTimeout = 10 * time.Second
	tokenLifetime   = 24 * time.Hour
	pollInterval    = 10 * time.Millisecond
)

// endpoint is the harness's own access to a cluster, outside the emulated links.
type endpoint struct {
	*Target
	tlsConfig  *tls.Config
	httpClient *http.Client
	// nodes has one client for each URL, which does not retry. Each of anyNodes
	// starts at another URL and fails over to the rest.
	nodes, anyNodes []*apiclient.Client
}

func newEndpoint(target *Target) (*endpoint, error) {
	e := &endpoint{Target: target}
	if target.CertificatePath != "" {
		certificates, err := os.ReadFile(target.CertificatePath)
		if err != nil {
			return nil, fmt.Errorf("read --tls-ca: %w", err)
		}
		e.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !e.tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--tls-ca %s holds no PEM certificate", target.CertificatePath)
		}
		if err := verifyHosts(certificates, target.URLs); err != nil {
			return nil, fmt.Errorf("--tls-ca %s: %w", target.CertificatePath, err)
		}
	}
	e.httpClient = &http.Client{Transport: &http.Transport{
		TLSClientConfig: e.tlsConfig, MaxIdleConns: 4 * requestCount, MaxIdleConnsPerHost: requestCount,
		DialContext: (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
	}}
	config := apiclient.Config{HTTPClient: e.httpClient, GetToken: e.newTokenSource(auth.AllPermissions())}
	for index := range target.URLs {
		config.URLs, config.RetryTimeout = target.URLs[index:index+1], time.Nanosecond
		node, err := apiclient.New(config)
		if err != nil {
			return nil, err
		}
		config.URLs, config.RetryTimeout = append(target.URLs[index:len(target.URLs):len(target.URLs)], target.URLs[:index]...), retryTimeout
		anyNode, err := apiclient.New(config)
		if err != nil {
			return nil, err
		}
		e.nodes, e.anyNodes = append(e.nodes, node), append(e.anyNodes, anyNode)
	}
	return e, nil
}

// verifyHosts refuses a lone self-signed certificate that lacks a host. Requests
// would fail over to the other nodes, and hide the mistake until the load starts.
func verifyHosts(certificates []byte, urls []string) error {
	block, rest := pem.Decode(certificates)
	certificate, err := x509.ParseCertificate(block.Bytes)
	if next, _ := pem.Decode(rest); err != nil || next != nil || certificate.IsCA {
		return nil //nolint:nilerr // The handshakes judge a file with other content.
	}
	for _, text := range urls {
		if address, err := url.Parse(text); err == nil && address.Scheme == "https" && certificate.VerifyHostname(address.Hostname()) != nil {
			return fmt.Errorf("the certificate lacks the host %q of --urls", address.Hostname())
		}
	}
	return nil
}

// newTokenSource returns nil if the cluster has no authentication.
func (e *endpoint) newTokenSource(permissions auth.Permissions) func(context.Context) (string, error) {
	if e.AuthSecret == "" {
		return nil
	}
	// A device without a link asks for its token in each attempt.
	var mutex sync.Mutex
	var token string
	var renewalTime time.Time
	return func(context.Context) (_ string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if now := time.Now(); token == "" || now.After(renewalTime) {
			token, err = auth.Mint(auth.Config{Secret: []byte(e.AuthSecret)}, auth.Grant{Permissions: permissions, ExpiresAt: now.Add(tokenLifetime)})
			renewalTime = now.Add(tokenLifetime / 2)
		}
		return token, err
	}
}

// newServer returns the SDK's settings for one device or reader.
func (e *endpoint) newServer(storeID, clientID string, deviceLink *link.Link) client.Server {
	permissions := auth.Permissions{Rules: []auth.Rule{{Right: auth.Write, Store: storeID}}, ClientIDs: []string{clientID}}
	return client.Server{URLs: e.URLs, Token: e.newTokenSource(permissions), Dial: deviceLink.Dial, TLSConfig: e.tlsConfig}
}

// requestPath sends a GET to the node at index, as an administrator.
func (e *endpoint) requestPath(ctx context.Context, index int, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.URLs[index]+path, nil)
	if err != nil {
		return nil, err
	}
	if getToken := e.newTokenSource(auth.AllPermissions()); getToken != nil {
		token, err := getToken(ctx)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return e.httpClient.Do(request)
}

// CopyResponse writes the body of the first node's response for path to output.
func CopyResponse(ctx context.Context, target *Target, path string, output io.Writer) error {
	if len(target.URLs) == 0 {
		return errors.New("--urls is required")
	}
	e, err := newEndpoint(target)
	if err != nil {
		return err
	}
	response, err := e.requestPath(ctx, 0, path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(output, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s%s: %s", target.URLs[0], path, response.Status)
	}
	return err
}

func (e *endpoint) waitUntilReady(ctx context.Context) error {
	for index, node := range e.nodes {
		var err error
		isReady := waitUntil(ctx, time.Now().Add(retryTimeout), func() bool {
			err = node.CallJSON(ctx, http.MethodGet, "/readyz", nil, nil)
			return err == nil
		})
		if !isReady {
			return fmt.Errorf("node %s is not ready after %v: %w", e.URLs[index], retryTimeout, err)
		}
	}
	return nil
}

// nodeStatus is the part of a node's status that the harness reads.
type nodeStatus struct {
	NodeID          uint64 `json:"node_id"`
	ConnectionCount int    `json:"connection_count"`
}

// storeStatus is one node's knowledge of a store. Leader is 0 if it knows none.
type storeStatus struct {
	Leader   uint64   `json:"leader"`
	Replicas []uint64 `json:"replicas"`
}

const nodeStatusPath, clusterStatusPath = "/v1/admin/node", "/v1/admin/cluster"

func formatStoreStatusPath(storeID string) string {
	path := apiclient.FormatStorePath(storeID, "")
	return "/v1/admin" + path[len("/v1"):len(path)-1]
}

// probeNodes requests path from the nodes for which isSkipped, if given, is false. A
// node that does not answer leaves the zero value.
func probeNodes[T any](ctx context.Context, e *endpoint, path string, timeout time.Duration, isSkipped func(index int) bool) []T {
	results := make([]T, len(e.nodes))
	var group errgroup.Group
	for index, node := range e.nodes {
		if isSkipped == nil || !isSkipped(index) {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				return node.CallJSON(ctx, http.MethodGet, path, nil, &results[index])
			})
		}
	}
	_ = group.Wait() // Nodes are expected to be down at times.
	return results
}

// waitUntil polls isDone, more slowly over time. It returns false if the deadline
// passes or ctx ends first.
func waitUntil(ctx context.Context, deadline time.Time, isDone func() bool) bool {
	for start := time.Now(); !isDone(); {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
		time.Sleep(min(max(pollInterval, time.Since(start)/20), 25*pollInterval))
	}
	return true
}
