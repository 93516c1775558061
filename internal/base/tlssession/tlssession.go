// Package tlssession lets a client resume its TLS session on any server of a cluster.
package tlssession

import (
	"crypto/tls"
	"sync/atomic"
)

// Cache holds the latest session, whichever host it came from. crypto/tls offers it only to a host for which
// the session's certificate is valid. The zero value is empty. A Cache is safe for concurrent use.
type Cache struct {
	latest atomic.Pointer[tls.ClientSessionState]
}

// Get implements tls.ClientSessionCache.
func (c *Cache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.latest.Load()
	return session, session != nil
}

// Put implements tls.ClientSessionCache.
func (c *Cache) Put(_ string, session *tls.ClientSessionState) { c.latest.Store(session) }

// CloneConfig returns a copy of config, which may be nil, that uses c unless config has a cache.
func (c *Cache) CloneConfig(config *tls.Config) *tls.Config {
	if config = config.Clone(); config == nil {
		config = &tls.Config{}
	}
	// A resumption skips VerifyPeerCertificate, and with InsecureSkipVerify the check of the host.
	if config.ClientSessionCache == nil && config.VerifyPeerCertificate == nil && !config.InsecureSkipVerify {
		config.ClientSessionCache = c
	}
	return config
}
