package certificates

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"time"
)

const (
	ticketKeyPeriod = 24 * time.Hour
	// crypto/tls refuses a ticket after seven days. One later period is accepted too, for a clock that is behind.
	earlierTicketKeyCount = 7
)

// ticketKeys encrypts session tickets.
//
// The keys for TLS 1.3 are derived from the certificate's private key and the date. So all nodes
// with that key resume each other's sessions, also after a restart, and a new key ends them. That
// trusts nobody who could not impersonate the node already, and exposes no traffic, because each
// resumption has its own key exchange. TLS 1.2 has none, so its keys are random and stay in the process.
type ticketKeys struct {
	// random is used only for its keys, which crypto/tls rotates.
	random tls.Config

	mutex sync.Mutex
	// derived holds the keys of certificate in periodNumber.
	derived      *tls.Config
	certificate  *tls.Certificate
	periodNumber int64
}

// getHolder returns the configuration whose keys apply to a connection with the TLS version.
func (k *ticketKeys) getHolder(certificate *tls.Certificate, version uint16) (*tls.Config, error) {
	if version < tls.VersionTLS13 {
		return &k.random, nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if periodNumber := time.Now().Unix() / int64(ticketKeyPeriod.Seconds()); certificate != k.certificate || periodNumber != k.periodNumber {
		keys, err := deriveTicketKeys(certificate, periodNumber)
		if err != nil {
			return nil, fmt.Errorf("derive session ticket keys: %w", err)
		}
		k.derived, k.certificate, k.periodNumber = &tls.Config{}, certificate, periodNumber
		k.derived.SetSessionTicketKeys(keys)
	}
	return k.derived, nil
}

// deriveTicketKeys returns the key of periodNumber first, which encrypts.
func deriveTicketKeys(certificate *tls.Certificate, periodNumber int64) (keys [][32]byte, _ error) {
	secret, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	for offset := int64(1); offset >= -earlierTicketKeyCount; offset-- {
		key, err := hkdf.Key(sha256.New, secret, nil, fmt.Sprint("lineal TLS 1.3 session ticket key ", periodNumber+offset), 32)
		if err != nil {
			return nil, err
		}
		keys = append(keys, [32]byte(key))
	}
	return append(keys[1:], keys[0]), nil
}

// install makes config use k, for the certificate that getCertificate returns.
func (k *ticketKeys) install(config *tls.Config, getCertificate func() *tls.Certificate) {
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		holder, err := k.getHolder(getCertificate(), state.Version)
		if err != nil {
			return nil, err
		}
		return holder.EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		holder, err := k.getHolder(getCertificate(), state.Version)
		if err != nil {
			return nil, err
		}
		return holder.DecryptTicket(ticket, state)
	}
}
