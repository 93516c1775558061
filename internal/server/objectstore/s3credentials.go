package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The timeout of a refresh doubles after each expiry, because a credential_process cannot be canceled and stays behind.
const maxRefreshTimeout = 2 * time.Minute

// credentialCache refreshes credentials beside the requests. The library would hold a mutex meanwhile, without a deadline.
// As a credentials.Provider, it only returns what waitUntilValid has stored.
type credentialCache struct {
	newProviders func() []credentials.Provider
	client       *http.Client
	minTimeout   time.Duration

	mutex sync.Mutex
	// current has no provider until one has had credentials. Requests are anonymous until then.
	current retrieval
	// refreshErr is the result of the last refresh, and timeout that of the next.
	refreshErr error
	timeout    time.Duration
	// refreshEnd is nil unless a refresh runs.
	refreshEnd chan struct{}
}

type retrieval struct {
	provider credentials.Provider
	value    credentials.Value
	err      error
}

// waitUntilValid starts a refresh if one is due, and waits for it unless the current credentials have time left.
func (c *credentialCache) waitUntilValid(ctx context.Context) error {
	c.mutex.Lock()
	if c.refreshEnd == nil && (c.current.provider == nil || c.current.provider.IsExpired()) {
		c.refreshEnd = make(chan struct{})
		go c.refresh(max(c.timeout, c.minTimeout))
	}
	refreshEnd, expiration := c.refreshEnd, c.current.value.Expiration
	c.mutex.Unlock()
	if refreshEnd == nil || time.Until(expiration) > c.minTimeout {
		return nil
	}
	select {
	case <-refreshEnd:
	case <-ctx.Done():
		return fmt.Errorf("wait for credentials: %w", ctx.Err())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.current.value.Expiration) {
		return nil
	}
	return c.refreshErr
}

func (c *credentialCache) refresh(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	results := make(chan retrieval, 1)
	go func() { results <- c.retrieveFirst(ctx) }()
	var result retrieval
	select {
	case result = <-results:
	case <-ctx.Done():
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshErr, c.timeout = nil, 0
	switch {
	case result.provider != nil:
		c.current = result
	case ctx.Err() != nil:
		c.refreshErr, c.timeout = fmt.Errorf("the refresh of the credentials had no result in %v", timeout), min(2*timeout, maxRefreshTimeout)
	case c.current.provider != nil:
		c.refreshErr = errors.Join(errors.New("the refresh of the credentials failed"), result.err)
	}
	close(c.refreshEnd)
	c.refreshEnd = nil
}

// retrieveFirst returns the credentials of the first provider that has any, or the errors of all.
func (c *credentialCache) retrieveFirst(ctx context.Context) (result retrieval) {
	for _, provider := range c.newProviders() {
		value, err := provider.RetrieveWithCredContext(&credentials.CredContext{Client: c.client, Context: ctx})
		if value.AccessKeyID != "" || value.SecretAccessKey != "" {
			return retrieval{provider: provider, value: value}
		}
		result.err = errors.Join(result.err, err)
	}
	return result
}

func (c *credentialCache) Retrieve() (credentials.Value, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.provider == nil {
		return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
	}
	return c.current.value, nil
}

func (c *credentialCache) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return c.Retrieve()
}

// IsExpired keeps the library from caching a copy.
func (*credentialCache) IsExpired() bool { return true }
