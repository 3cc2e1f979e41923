package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// prefetchTimeout is how long Prefetch waits for replicas that are neither answering nor refusing.
const prefetchTimeout = 3 * time.Second

// SessionConfig describes one identity.
type SessionConfig struct {
	Credential Credential
	// IssuerAddress is the issuer of the credential's company. It unwraps data keys and renews the
	// certificate. It is HOST:PORT, or several separated by commas, the nearest first. Any one suffices.
	IssuerAddress string
	// OnRenew, if set, stores a renewed credential. It runs on a background goroutine. After an
	// error the session uses the new credential, and renews again soon.
	OnRenew func(Credential) error
	// IsRenewalDisabled leaves renewals to Session.SetCredential. A certificate from an external CA is
	// never renewed.
	IsRenewalDisabled bool
	// MayHaveExpired accepts an expired certificate, whose requests are denied until Session.SetCredential.
	MayHaveExpired bool
	// SettleTimeout, if positive, replaces the context of a write from the moment it is sent: the
	// write waits this long for its outcome, up to two minutes, even if its context ends.
	SettleTimeout time.Duration
}

// Session is one workload or operator on a Client. It renews its certificate until Close.
type Session struct {
	client      *Client
	replicas    *connpool.Session
	issuer      *issuerapi.Caller
	renewer     renewer
	id, company string
	isOperator  bool
	ownsClient  bool

	settleTimeout       time.Duration
	prefetchFailureTime atomic.Pointer[time.Time]
	scopeAuthorizations scopeAuthorizations
}

// NewSession returns a session on the client's connections. It fails with ErrDenied if the
// certificate has expired.
func (c *Client) NewSession(sessionConfig SessionConfig) (*Session, error) {
	return c.addSession(sessionConfig, LoginConfig{})
}

// addSession returns a session that renews by a login if login.GetJWT is not nil.
func (c *Client) addSession(sessionConfig SessionConfig, login LoginConfig) (*Session, error) {
	credential, chain, err := sessionConfig.Credential.parse()
	if err != nil {
		return nil, fmt.Errorf("%w: credential: %w", ErrInvalid, err)
	}
	company, err := c.trust.findCompany(chain.TrustDomain)
	if err != nil {
		return nil, err
	}
	identity := chain.GetUnverifiedIdentity()
	if err := checkUnexpired(identity); err != nil && !sessionConfig.MayHaveExpired {
		return nil, err
	}
	issuer, err := c.getIssuerCaller(company, sessionConfig.IssuerAddress)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions == nil {
		return nil, ErrClosed
	}
	session := &Session{client: c, replicas: c.pool.NewSession(credential), issuer: issuer, id: identity.ID, company: company, isOperator: identity.Role == pki.RoleOperator}
	session.settleTimeout = sessionConfig.SettleTimeout
	session.replicas.SetKeyFetcher(keyFetcher{session})
	session.renewer.start(session, identity, sessionConfig, login)
	c.sessions[session] = struct{}{}
	return session, nil
}

// Close ends the session, and its Client if it came from Open. It waits briefly for a renewal in
// progress, so that short-lived programs renew too. It may be repeated.
func (s *Session) Close() error {
	if s.ownsClient {
		return s.client.Close()
	}
	s.replicas.Close()
	s.renewer.stop()
	s.renewer.waitForRenewal(time.Now().Add(closeTimeout))
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	delete(s.client.sessions, s)
	return nil
}

// GetClient returns the Client whose connections the session uses.
func (s *Session) GetClient() *Client { return s.client }

// GetID returns the session's SPIFFE ID.
func (s *Session) GetID() string { return s.id }

// GetCompany returns the name of the session's company.
func (s *Session) GetCompany() string { return s.company }

// Prefetch moves one-time work ahead of the first request: it connects, proves the session to every
// reachable replica, and caches the current data keys of namespaces, or of scopes inside them, in the Client.
func (s *Session) Prefetch(ctx context.Context, namespaces ...string) error {
	s.replicas.OpenEverywhere(ctx, prefetchTimeout)
	if len(namespaces) == 0 {
		return s.CheckAdmission(ctx)
	}
	var names, currentNames []issuerapi.DataKeyName
	for _, namespace := range namespaces {
		status, err := s.readDataKeyStatus(ctx, namespace)
		if err != nil {
			return err
		}
		if len(status.GetCommitment()) > 0 {
			names = append(names, issuerapi.DataKeyName{Namespace: namespace, Version: status.Version})
			if !status.IsStale {
				currentNames = append(currentNames, names[len(names)-1])
			}
		}
	}
	if _, err := s.getDataKeys(ctx, names); err != nil {
		return err
	}
	for _, name := range currentNames {
		if err := s.prefetchWriteKey(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// read returns a verified answer. If its code is an error, it returns both.
func (s *Session) read(ctx context.Context, subject string, query *wire.Query) (connpool.ReadResult, error) {
	return s.readThrough(ctx, subject, query, 0)
}

// readThrough is read as of minSequence or later. A correct member must have executed that block.
func (s *Session) readThrough(ctx context.Context, subject string, query *wire.Query, minSequence uint64) (answer connpool.ReadResult, err error) {
	err = s.renewer.runAdmitted(ctx, func() (err error) {
		if answer, err = s.replicas.ReadThrough(ctx, query, minSequence); err != nil {
			return convertReadError(err, subject)
		}
		return convertCode(answer.Result.Code, subject)
	})
	return answer, err
}
