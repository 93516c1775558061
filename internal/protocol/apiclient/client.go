// Package apiclient is the Go client of the HTTP API.
//
// Every operation is idempotent, so after a temporary failure it continues on the
// next address, from its cursor. A Client is safe for concurrent use.
package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const (
	defaultRetryTimeout   = 30 * time.Second
	defaultSilenceTimeout = 3 * apiwire.KeepAliveInterval
)

// Config configures a Client. Only URLs is required.
type Config struct {
	// URLs holds the base URLs of any nodes of one cluster.
	URLs []string
	// HTTPClient must have no Timeout, which would end streams. Its CheckRedirect is not used.
	HTTPClient *http.Client
	// GetToken is called before each request. If a node refuses a token and the next
	// call returns another, the request is retried.
	GetToken func(ctx context.Context) (string, error)
	// RetryTimeout is the time without progress after which an operation fails. The
	// default is 30 s; a negative value retries until the context ends.
	RetryTimeout time.Duration
	// SilenceTimeout ends an attempt that transfers no byte. The default is 15 s.
	SilenceTimeout time.Duration
	// HedgePolicy applies to a single URL, which may be a load balancer.
	HedgePolicy HedgePolicy
	// OnRetry is called with the cause of each retry.
	OnRetry func(err error)
}

// Client sends requests to a cluster.
type Client struct {
	config Config
	// urlIndex selects the address in use. It advances when that address fails.
	urlIndex atomic.Uint64
	// successCount counts the operations that have succeeded.
	successCount  atomic.Uint64
	responseDelay decayingMaximum
}

// New returns a Client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no node URL is configured")
	}
	var baseURLs []string
	for _, address := range config.URLs {
		parsed, err := url.Parse(strings.TrimSpace(address))
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || parsed.RawQuery != "" {
			return nil, fmt.Errorf("node URL %q is not of the form http[s]://host[:port]", address)
		}
		baseURLs = append(baseURLs, strings.TrimRight(parsed.String(), "/"))
	}
	config.URLs = baseURLs
	config.HTTPClient = new(*cmp.Or(config.HTTPClient, http.DefaultClient))
	config.HTTPClient.CheckRedirect = CheckRedirect
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, defaultSilenceTimeout)
	return &Client{config: config}, nil
}

// FormatStorePath returns the URL path of a store's resource, such as "events".
func FormatStorePath(storeID, resource string) string {
	return FormatPathWithStore("/v1/stores/", storeID, "/"+resource)
}

// FormatPathWithStore returns a URL path with storeID as the segment between prefix and suffix. It may have a query string.
func FormatPathWithStore(prefix, storeID, suffix string) string {
	switch {
	case storeID == "." || storeID == "..":
		return prefix + strings.ReplaceAll(storeID, ".", "%2E") + suffix
	case strings.Count(storeID, "..") > 1:
		// nginx decodes the path, and refuses it if its ".." segments leave the root.
		return appendParameters(prefix+"-"+suffix, url.Values{"store_id": {storeID}})
	default:
		return prefix + url.PathEscape(storeID) + suffix
	}
}

func appendParameters(path string, parameters url.Values) string {
	switch {
	case len(parameters) == 0:
		return path
	case strings.Contains(path, "?"):
		return path + "&" + parameters.Encode()
	default:
		return path + "?" + parameters.Encode()
	}
}

// call describes one HTTP request.
type call struct {
	method, path string
	parameters   url.Values
	contentType  string
	body         []byte
	// holdDuration is how long the node may withhold its response on purpose.
	holdDuration time.Duration
	// checkResult, if not nil, validates the result that fetchJSON has decoded.
	checkResult func() error
}

// CallJSON sends body, unless it is nil, and decodes the response into result, unless
// it is nil. The request must be idempotent. path may include a query string.
func (c *Client) CallJSON(ctx context.Context, method, path string, body, result any) error {
	request := call{method: method, path: path}
	if body != nil {
		var err error
		if request.body, err = json.Marshal(body); err != nil {
			return fmt.Errorf("encode body of %s %s: %w", method, path, err)
		}
		request.contentType = "application/json"
	}
	var response json.RawMessage
	request.checkResult = func() error { return decodeKnownMembers(response, result) }
	return c.fetchJSON(ctx, request, &response)
}

func (c *Client) fetchJSON(ctx context.Context, request call, result any) error {
	return c.retry(ctx, func(current *attempt) error { return current.fetchJSON(ctx, request, result) })
}

func (a *attempt) fetchJSON(ctx context.Context, request call, result any) error {
	response, err := a.send(ctx, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	// json.Unmarshal would keep the members of an attempt that failed its check.
	reflect.ValueOf(result).Elem().SetZero()
	if decoder, hasDecoder := result.(interface{ DecodeJSON([]byte) error }); hasDecoder {
		err = decoder.DecodeJSON(body)
	} else {
		err = json.Unmarshal(body, result)
	}
	if err == nil && request.checkResult != nil {
		err = request.checkResult()
	}
	if err != nil {
		return fmt.Errorf("response to %s %s%s is truncated or not from a node: %w", request.method, a.baseURL, request.path, err)
	}
	return nil
}

// send returns a successful response, or an *apiwire.Error for an error status.
func (a *attempt) send(ctx context.Context, request call) (*http.Response, error) {
	switch {
	case a.sendHedged == nil || request.holdDuration > 0:
	case len(request.body) <= maxHedgedBodySize:
		return a.sendHedged(ctx, a, request)
	default:
		if err := a.probeAddress(ctx); err != nil {
			return nil, err
		}
	}
	return a.sendOnce(ctx, request)
}

func (a *attempt) sendOnce(ctx context.Context, request call) (*http.Response, error) {
	address := a.baseURL + appendParameters(request.path, request.parameters)
	ctx, watchdog := startWatchdog(ctx, a.config.SilenceTimeout+request.holdDuration)
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, address, nil)
	if err != nil {
		watchdog.stop()
		return nil, permanentError{err}
	}
	if len(request.body) > 0 {
		httpRequest.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(uploadReader{bytes.NewReader(request.body), watchdog}), nil
		}
		httpRequest.Body, _ = httpRequest.GetBody()
		httpRequest.ContentLength = int64(len(request.body))
		httpRequest.Header.Set("Content-Type", request.contentType)
	}
	a.setAuthorization(httpRequest)
	stopWatching := func() {}
	if len(request.body) > maxHedgedBodySize {
		stopWatching = a.watchUpload(httpRequest, watchdog)
	}
	startTime := time.Now()
	response, err := a.config.HTTPClient.Do(httpRequest)
	stopWatching()
	if err != nil {
		watchdog.stop()
		return nil, err
	}
	if request.holdDuration == 0 {
		a.responseDelay.addSample(time.Since(startTime))
	}
	watchdog.disarm()
	response.Body = downloadReader{response.Body, watchdog}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, decodeError(response)
	}
	return response, nil
}

func (a *attempt) setAuthorization(request *http.Request) {
	if a.token != "" {
		request.Header.Set("Authorization", "Bearer "+a.token)
	}
}
