package client

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/rivenmoor/heptad/internal/issuerapi"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/signature"
)

const (
	// renewalTimeout also bounds how long Close waits.
	renewalTimeout       = 3 * time.Second
	minRenewalRetryDelay = 100 * time.Millisecond
	maxRenewalRetryDelay = time.Minute
	// expiryMargin keeps a login's certificate from expiring while a request is on its way.
	expiryMargin = 500 * time.Millisecond
)

// renewer replaces a session's key and certificate. Between renewals it needs no goroutine.
type renewer struct {
	session *Session
	onRenew func(Credential) error
	// getJWT is nil unless the session renews by logging in again.
	getJWT   func() (string, error)
	notAfter atomic.Pointer[time.Time]
	logins   singleflight.Group

	mutex      sync.Mutex // Held during a renewal.
	timer      *time.Timer
	retryDelay time.Duration
	isStopped  bool
}

func generateKey() (ed25519.PrivateKey, signature.Signer) {
	privateKey := signature.GenerateKey(cryptorand.Reader)
	return privateKey, signature.NewEd25519Signer(privateKey)
}

// computeRenewalDelay picks a time between half and two thirds of the validity period, so that
// sessions that enrolled together do not renew together.
func computeRenewalDelay(identity pki.Identity) time.Duration {
	lifetime := max(time.Second, identity.NotAfter.Sub(identity.NotBefore))
	return time.Until(identity.NotBefore.Add(lifetime/2 + rand.N(lifetime/6)))
}

func (r *renewer) start(session *Session, identity pki.Identity, sessionConfig SessionConfig, getJWT func() (string, error)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.session, r.onRenew, r.isStopped = session, sessionConfig.OnRenew, sessionConfig.IsRenewalDisabled
	r.notAfter.Store(&identity.NotAfter)
	delay := computeRenewalDelay(identity)
	if getJWT != nil && !r.isStopped {
		r.getJWT, delay = getJWT, max(delay, time.Until(identity.NotAfter)/4)
	}
	r.timer = time.AfterFunc(delay, r.handleTimer)
}

func (r *renewer) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
	r.timer.Stop()
}

func (r *renewer) handleTimer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A certificate from an external CA is left to that CA, until SetCredential restarts the timer.
	if !r.isStopped && (r.getJWT != nil || pki.CheckRenewable(r.session.replicas.GetCredential().Chain) == nil) {
		_ = r.renewAndReschedule() // It logs a failure.
	}
}

// renewAndReschedule needs the mutex.
func (r *renewer) renewAndReschedule() error {
	identity, err := r.renewCertificate()
	remaining := time.Until(*r.notAfter.Load())
	if err == nil {
		// A backdated certificate, or one that its CA's expiry cuts short, can be due at once.
		r.retryDelay = 0
		r.timer.Reset(max(computeRenewalDelay(identity), remaining/4, minRenewalRetryDelay))
		return nil
	}
	r.session.client.logger.Warn("certificate renewal failed", "id", r.session.id, "not_after", *r.notAfter.Load(), "error", err)
	if remaining > 0 || r.getJWT != nil { // An issuer renews only a valid certificate, but a login needs none.
		r.retryDelay = max(minRenewalRetryDelay, min(2*r.retryDelay, maxRenewalRetryDelay, remaining.Abs()/4))
		r.timer.Reset(r.retryDelay)
	}
	return err
}

func (r *renewer) needsLogin() bool {
	return r.getJWT != nil && time.Until(*r.notAfter.Load()) < expiryMargin
}

// logInIfExpired precedes each request. The timer alone would not do: it stands still while the
// machine is suspended, and backs off while the machine is offline.
func (r *renewer) logInIfExpired(ctx context.Context) error {
	if !r.needsLogin() {
		return nil
	}
	logIn := func() (any, error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isStopped || !r.needsLogin() {
			return nil, nil
		}
		return nil, r.renewAndReschedule()
	}
	_, err := callIssuer(ctx, func() (any, error) {
		select {
		case result := <-r.logins.DoChan("", logIn):
			return nil, result.Err
		case <-ctx.Done():
			return nil, issuerapi.ErrUnavailable
		}
	})
	if err != nil {
		return fmt.Errorf("the certificate of %s has expired; log in again: %w", r.session.id, err)
	}
	return nil
}

func (r *renewer) renewCertificate() (pki.Identity, error) {
	privateKey, signer := generateKey()
	ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout)
	defer cancel()
	var certified issuerapi.Certified
	var err error
	if r.getJWT != nil {
		certified, err = logInWithJWT(ctx, r.session.issuer, r.getJWT, signer)
	} else {
		certified, err = r.session.issuer.Renew(ctx, r.session.replicas.GetCredential(), signer)
	}
	if err != nil {
		return pki.Identity{}, err
	}
	// Another ID would make a repeated write count as a new one (W2).
	if certified.Identity.ID != r.session.id {
		return pki.Identity{}, fmt.Errorf("%w: the issuer returned a certificate for %s", ErrDenied, certified.Identity.ID)
	}
	r.session.replicas.SetCredential(certified.Credential)
	r.notAfter.Store(&certified.Identity.NotAfter)
	if r.onRenew != nil {
		if err := r.onRenew(Credential{PrivateKey: privateKey, Chain: certified.Chain.GetCertificates()}); err != nil {
			return pki.Identity{}, fmt.Errorf("store the renewed credential: %w", err)
		}
	}
	return certified.Identity, nil
}
