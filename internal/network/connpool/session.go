package connpool

import (
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// Session is one identity on a Pool. It is safe for concurrent use.
type Session struct {
	pool       *Pool
	core       *clientcore.Session
	credential atomic.Pointer[membership.Credential]
	isClosed   atomic.Bool // Set under the pool's mutex.
}

// NewSession returns a session that proves credential on each connection at its first use.
func (p *Pool) NewSession(credential membership.Credential) *Session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	session := &Session{pool: p, core: p.host.NewSession(credential)}
	session.credential.Store(&credential)
	return session
}

// SetCredential replaces the certificate with a renewed one for the same identity.
func (s *Session) SetCredential(credential membership.Credential) {
	now := s.pool.lockHost()
	defer s.pool.unlockHost(now)
	s.credential.Store(&credential)
	s.pool.host.SetCredential(now, s.core, credential)
}

// GetCredential returns the current certificate.
func (s *Session) GetCredential() membership.Credential { return *s.credential.Load() }

// Close ends the session on every replica. Its requests fail with clientcore.ErrClosed.
func (s *Session) Close() {
	now := s.pool.lockHost()
	s.isClosed.Store(true)
	s.pool.host.CloseSession(now, s.core)
	s.pool.unlockHost(now)
	s.pool.watches.endWatches(s.pool.watches.getSessionWatches(s), clientcore.ErrClosed)
}

// CheckOpen returns clientcore.ErrClosed if the session or its pool is closed.
func (s *Session) CheckOpen() error {
	if s.isClosed.Load() || s.pool.lifetime.Err() != nil {
		return clientcore.ErrClosed
	}
	return nil
}
