// Package certificates builds TLS configurations from files that may be replaced
// while the node runs. Its results are safe for concurrent use.
package certificates

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// PeerName is the DNS name that every node's peer certificate must have. It keeps
// other holders of certificates from the same authority out of the cluster.
const PeerName = "lineal-node"

// reloadInterval is the least time between two reads of the files.
const reloadInterval = time.Second

// keyPair is a certificate that handshakes reload on demand.
type keyPair struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex                  sync.Mutex
	current                *tls.Certificate
	certificatePEM, keyPEM []byte
	loadTime               time.Time
}

func loadKeyPair(certificateFile, keyFile string, logger *slog.Logger) (*keyPair, error) {
	pair := &keyPair{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return pair, pair.load()
}

func (p *keyPair) load() error {
	p.loadTime = time.Now()
	certificatePEM, certificateErr := readPEMFile(p.certificateFile)
	keyPEM, keyErr := readPEMFile(p.keyFile)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return err
	}
	if p.current != nil && bytes.Equal(certificatePEM, p.certificatePEM) && bytes.Equal(keyPEM, p.keyPEM) {
		return nil
	}
	p.certificatePEM, p.keyPEM = certificatePEM, keyPEM
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return fmt.Errorf("certificate %s with key %s: %w", p.certificateFile, p.keyFile, err)
	}
	p.current = &certificate
	p.logger.Info("loaded a certificate", "file", p.certificateFile, "expires_at", certificate.Leaf.NotAfter)
	return nil
}

// get keeps the last valid pair, because the two files are not replaced atomically.
func (p *keyPair) get() (*tls.Certificate, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.loadTime) >= reloadInterval {
		if err := p.load(); err != nil {
			p.logger.Error("cannot reload a certificate; the previous one stays in use", "error", err)
		}
	}
	return p.current, nil
}

// NewServerConfig returns the configuration of a listener for clients.
func NewServerConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	pair, err := loadKeyPair(certificateFile, keyFile, logger)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.get() },
	}, nil
}

// NewPeerConfig returns the configuration for both ends of a connection between
// nodes. Each must present a certificate for PeerName from an authority in authorityFile.
func NewPeerConfig(certificateFile, keyFile, authorityFile string, logger *slog.Logger) (*tls.Config, error) {
	pair, err := loadKeyPair(certificateFile, keyFile, logger)
	if err != nil {
		return nil, err
	}
	authorities, err := LoadAuthorities(authorityFile)
	if err != nil {
		return nil, err
	}
	if err := verifyPeerCertificate(pair.current, authorities); err != nil {
		return nil, fmt.Errorf("certificate %s must be valid for the DNS name %s, for servers and clients, under the authority in %s: %w",
			certificateFile, PeerName, authorityFile, err)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: PeerName, RootCAs: authorities,
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: authorities, SessionTicketsDisabled: true,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.get() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair.get() },
		// A server verifies the chain of a client's certificate, but not its name.
		VerifyConnection: func(state tls.ConnectionState) error { return state.PeerCertificates[0].VerifyHostname(PeerName) },
	}, nil
}

func verifyPeerCertificate(certificate *tls.Certificate, authorities *x509.CertPool) error {
	intermediates := x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: PeerName, Roots: authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := certificate.Leaf.Verify(options); err != nil {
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
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityFile)
	}
	return authorities, nil
}
