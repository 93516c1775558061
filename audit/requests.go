package main

import (
	"context"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"
)

const (
	requestTimeout = 15 * time.Second
	// statusWithoutRetryAfter replaces the status of a 429 or 503 that lacks its header, so that no client accepts it.
	statusWithoutRetryAfter = -1
)

// httpClient keeps enough idle connections that the load does not exhaust the ports.
var httpClient = &http.Client{Transport: tokenTransport{&http.Transport{MaxIdleConnsPerHost: 256, TLSClientConfig: getCredentials().buildTLSConfig()}}}

// isRetryableStatus reports whether a fault or an overload permits this result of sendRequest.
func isRetryableStatus(status int) bool {
	return status == 0 || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}

// sendRequest returns status 0 if there is no complete response.
func sendRequest(ctx context.Context, method, url string, body io.Reader) (status int, responseBody []byte, err error) {
	return sendRequestWithHeader(ctx, method, url, nil, body)
}

func sendRequestWithHeader(ctx context.Context, method, url string, header http.Header, body io.Reader) (status int, responseBody []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, nil, err
	}
	maps.Copy(request.Header, header)
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if responseBody, err = io.ReadAll(response.Body); err != nil {
		return 0, nil, err
	}
	if isRetryableStatus(response.StatusCode) && strings.HasPrefix(request.URL.Path, "/v1/") && response.Header.Get("Retry-After") == "" {
		return statusWithoutRetryAfter, append([]byte(response.Status+" without Retry-After: "), responseBody...), nil
	}
	return response.StatusCode, responseBody, nil
}
