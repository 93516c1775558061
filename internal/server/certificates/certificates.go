// Package certificates builds TLS configurations from files that may be replaced
// while the node runs. Its results are safe for concurrent use.
package certificates

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// PeerName is the DNS name that every node's peer certificate must have. It keeps
// other holders of certificates from the same authority out of the cluster.
const PeerName = "lineal-node"

// reloadInterval is the least time between two reads of the files, and the time between two checks of an open peer connection.
const reloadInterval = 500 * time.Millisecond

// reloadedFiles is the parsed content of PEM files, which handshakes reload on demand.
type reloadedFiles[T any] struct {
	paths  []string
	parse  func(contents [][]byte) (T, error)
	logger *slog.Logger

	mutex    sync.Mutex
	current  T
	contents [][]byte
	loadTime time.Time
}

// loadKeyPair accepts only a certificate that passes checkLeaf, also in a reload.
func loadKeyPair(certificateFile, keyFile string, checkLeaf func(*x509.Certificate) error, logger *slog.Logger) (*reloadedFiles[*tls.Certificate], error) {
	pair := &reloadedFiles[*tls.Certificate]{paths: []string{certificateFile, keyFile}, logger: logger}
	pair.parse = func(contents [][]byte) (*tls.Certificate, error) {
		certificate, err := tls.X509KeyPair(contents[0], contents[1])
		if err == nil {
			err = checkLeaf(certificate.Leaf)
		}
		if err != nil {
			return nil, fmt.Errorf("certificate %s with key %s: %w", certificateFile, keyFile, err)
		}
		logger.Info("loaded a certificate", "file", certificateFile, "expires_at", certificate.Leaf.NotAfter)
		return &certificate, nil
	}
	return pair, pair.load()
}

func (f *reloadedFiles[T]) load() (err error) {
	f.loadTime = time.Now()
	contents := make([][]byte, len(f.paths))
	for index, path := range f.paths {
		if contents[index], err = readPEMFile(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(contents, f.contents, bytes.Equal) {
		return nil
	}
	f.contents = contents
	parsed, err := f.parse(contents)
	if err == nil {
		f.current = parsed
	}
	return err
}

// get keeps the last valid content, because files are not replaced atomically.
func (f *reloadedFiles[T]) get() T {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.loadTime) >= reloadInterval {
		if err := f.load(); err != nil {
			f.logger.Error("cannot reload a certificate; the previous one stays in use", "error", err)
		}
	}
	return f.current
}

// NewServerConfig returns the configuration of a listener for clients.
func NewServerConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	pair, err := loadKeyPair(certificateFile, keyFile, func(*x509.Certificate) error { return nil }, logger)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.get(), nil },
	}
	new(ticketKeys).install(config, pair.get)
	return config, nil
}

// NewPeerConfig returns the configuration for both ends of a connection between
// nodes. Each must present a certificate for PeerName from an authority in authorityFile.
func NewPeerConfig(certificateFile, keyFile, authorityFile string, logger *slog.Logger) (*tls.Config, error) {
	pair, err := loadKeyPair(certificateFile, keyFile, checkPeerLeaf, logger)
	if err != nil {
		return nil, err
	}
	authorities := &reloadedFiles[*peerAuthorities]{paths: []string{authorityFile}, logger: logger}
	authorities.parse = func(contents [][]byte) (*peerAuthorities, error) {
		pool, err := parseAuthorities(authorityFile, contents[0])
		return &peerAuthorities{pool: pool}, err
	}
	if err := authorities.load(); err != nil {
		return nil, err
	}
	ownChain, err := x509.ParseCertificates(slices.Concat(pair.current.Certificate...))
	if err == nil {
		err = verifyPeerChain(ownChain, authorities.current.pool)
	}
	if err != nil {
		return nil, fmt.Errorf("certificate %s must be valid for the DNS name %s, for servers and clients, under the authority in %s: %w",
			certificateFile, PeerName, authorityFile, err)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: PeerName, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.get(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair.get(), nil },
		// RootCAs and ClientCAs cannot change, so VerifyConnection does their work on both ends.
		InsecureSkipVerify: true, //nolint:gosec // See above.
		VerifyConnection:   func(state tls.ConnectionState) error { return authorities.get().verifyConnection(state) },
	}, nil
}

// peerAuthorities is one content of the authority file.
type peerAuthorities struct {
	pool *x509.CertPool
	// trustedLeaves has the DER of the certificates that were verified under pool.
	trustedLeaves sync.Map
}

// verifyConnection verifies an open connection again only after a change of the authorities.
func (a *peerAuthorities) verifyConnection(state tls.ConnectionState) error {
	leaf := string(state.PeerCertificates[0].Raw)
	if _, isTrusted := a.trustedLeaves.Load(leaf); isTrusted && state.HandshakeComplete {
		return nil
	}
	err := verifyPeerChain(state.PeerCertificates, a.pool)
	if err == nil {
		a.trustedLeaves.Store(leaf, nil)
	}
	return err
}

// WatchPeer returns an error once the peer of connection has lost the trust of config, which is from NewPeerConfig.
// It returns nil when ctx ends. The handshake must be complete.
func WatchPeer(ctx context.Context, config *tls.Config, connection *tls.Conn) error {
	state, ticker := connection.ConnectionState(), time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := config.VerifyConnection(state); err != nil {
			return fmt.Errorf("the peer's certificate is no longer trusted: %w", err)
		}
	}
}

// checkPeerLeaf checks the name and the usages. The authority's file may be replaced later than the certificate's.
func checkPeerLeaf(leaf *x509.Certificate) error {
	own := x509.NewCertPool()
	own.AddCert(leaf)
	if err := verifyPeerChain([]*x509.Certificate{leaf}, own); err != nil {
		return fmt.Errorf("it must be valid for the DNS name %s, for servers and clients: %w", PeerName, err)
	}
	return nil
}

// verifyPeerChain requires a chain that is not empty, as crypto/tls guarantees with RequireAnyClientCert.
func verifyPeerChain(chain []*x509.Certificate, authorities *x509.CertPool) error {
	intermediates := x509.NewCertPool()
	for _, intermediate := range chain[1:] {
		intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: PeerName, Roots: authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := chain[0].Verify(options); err != nil {
			return err
		}
	}
	return nil
}

// LoadAuthorities reads the PEM certificates in a file.
func LoadAuthorities(authorityFile string) (*x509.CertPool, error) {
	encoded, err := readPEMFile(authorityFile)
	if err != nil {
		return nil, err
	}
	return parseAuthorities(authorityFile, encoded)
}

func parseAuthorities(authorityFile string, encoded []byte) (*x509.CertPool, error) {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityFile)
	}
	return authorities, nil
}
