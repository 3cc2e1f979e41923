package connpool

import (
	"strconv"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/watcher"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// Session is one identity on a Pool. It is safe for concurrent use.
type Session struct {
	pool       *Pool
	core       *host.Session
	credential atomic.Pointer[membership.Credential]
	// watchSet.mutex guards watches.
	watches  watcher.Session
	isClosed atomic.Bool
	// keyFetcher is nil for a session that decrypts nothing.
	keyFetcher host.KeyFetcher
}

// SetKeyFetcher must precede the session's first request.
func (s *Session) SetKeyFetcher(fetcher host.KeyFetcher) { s.keyFetcher = fetcher }

// NewSession returns a session that proves credential on each connection at its first use.
func (p *Pool) NewSession(credential membership.Credential) *Session {
	session := &Session{pool: p, core: p.driver.openSession(credential)}
	session.credential.Store(&credential)
	return session
}

// SetCredential replaces the certificate with a renewed one for the same identity.
func (s *Session) SetCredential(credential membership.Credential) {
	s.credential.Store(&credential)
	s.pool.driver.setCredential(s, credential)
}

// GetCredential returns the current certificate.
func (s *Session) GetCredential() membership.Credential { return *s.credential.Load() }

// Close ends the session on every replica. Its requests fail with hostapi.ErrClosed.
func (s *Session) Close() {
	s.isClosed.Store(true)
	s.pool.driver.closeSession(s)
	s.pool.watches.closeSession(s)
}

// CheckOpen returns hostapi.ErrClosed if the session or its pool is closed.
func (s *Session) CheckOpen() error {
	if s.isClosed.Load() || s.pool.lifetime.Err() != nil {
		return hostapi.ErrClosed
	}
	return nil
}

// findRateGroup returns equal values for the sessions that share a request rate.
func findRateGroup(credential membership.Credential) string {
	chain, err := pki.ParseChain(credential.Chain)
	if err != nil {
		return ""
	}
	return chain.TrustDomain + "/" + strconv.FormatBool(chain.GetUnverifiedIdentity().Role == pki.RoleWorkload)
}
