package csi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/client"
)

const (
	// maxSessionCount exceeds the pods of a node several times.
	maxSessionCount = 1024
	// maxSessionAge is how long the volumes of one pod, and the driver's polls for their rotation, share a login.
	maxSessionAge = 15 * time.Minute
)

// sessionKey identifies a login, so a session serves only the holder of the JWT that the issuer has accepted.
type sessionKey struct {
	jwtDigest [sha256.Size]byte
	role      string
}

type cachedSession struct {
	session    *client.Session
	expiryTime time.Time
}

// runWithSession calls run with a session of the volume's pod. If a cached session is denied, for example because
// its CA is revoked, it logs in again. The pod's other volumes keep that session, unless the new one is not denied.
func (p *provider) runWithSession(ctx context.Context, v volume, run func(*client.Session) error) error {
	key := sessionKey{jwtDigest: sha256.Sum256([]byte(v.token.JWT)), role: v.role}
	var denial error
	cached, isCached := p.sessions.Get(key)
	if isCached && time.Now().Before(cached.expiryTime) {
		if err := run(cached.session); errors.Is(err, client.ErrDenied) {
			denial = err
		} else if !errors.Is(err, client.ErrClosed) {
			return err
		}
	}
	session, err := p.host.LogIn(ctx, client.LoginConfig{
		Company: p.settings.Company, IssuerAddress: p.settings.IssuerAddress.String(), IsRenewalDisabled: true,
		Role: cmp.Or(v.role, p.settings.JWTRole), GetJWT: func() (string, error) { return v.token.JWT, nil },
	})
	if err != nil {
		return errors.Join(denial, err)
	}
	err = run(session) // The session is not cached yet, so no eviction can close it.
	isUsable := denial == nil || !errors.Is(err, client.ErrDenied)
	if current, _ := p.sessions.Peek(key); isCached && isUsable && current.session == cached.session {
		p.sessions.Remove(key)
	}
	lifetime := min(maxSessionAge, time.Until(v.token.ExpiryTime), time.Until(session.GetExpiryTime())-p.settings.Timeout.Duration)
	if wasCached, _ := p.sessions.ContainsOrAdd(key, cachedSession{session, time.Now().Add(lifetime)}); wasCached {
		closeSession(key, cachedSession{session: session})
	}
	return err
}

func closeSession(_ sessionKey, cached cachedSession) {
	_ = cached.session.Close() // Fails only for a session that owns its client.
}

func (p *provider) removeExpiredSessions(now time.Time) {
	for _, key := range p.sessions.Keys() {
		if cached, isCached := p.sessions.Peek(key); isCached && !now.Before(cached.expiryTime) {
			p.sessions.Remove(key)
		}
	}
}
