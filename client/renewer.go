package client

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A slow link needs more than renewalTimeout, so each timeout in a row doubles it, up to maxTimeoutDoublingCount times.
	renewalTimeout          = 3 * time.Second
	maxTimeoutDoublingCount = 2
	// closeTimeout bounds how long Close waits for renewals and callbacks. A callback may be what calls Close.
	closeTimeout         = renewalTimeout + time.Second
	minRenewalRetryDelay = 100 * time.Millisecond
	maxRenewalRetryDelay = time.Minute
	// expiryMargin keeps a login's certificate from expiring while a request is on its way.
	expiryMargin = 500 * time.Millisecond
	// forcedLoginInterval is the least time between two logins that refusals cause.
	forcedLoginInterval = time.Second
)

// renewer replaces a session's key and certificate. Between renewals it needs no goroutine.
type renewer struct {
	session *Session
	onRenew func(Credential) error
	// getJWT is nil unless the session renews by logging in again.
	getJWT    func() (string, error)
	loginRole string
	// appRole, unless it is nil, makes getJWT the source of its secret ID.
	appRole  *AppRoleLogin
	notAfter atomic.Pointer[time.Time]
	logins   singleflight.Group

	isStopped atomic.Bool
	// renewalDone is not nil while a renewal or its onRenew runs, and is closed afterwards.
	renewalDone atomic.Pointer[chan struct{}]
	// cancelAttempt ends the latest call of an issuer, and so frees the mutex.
	cancelAttempt atomic.Pointer[context.CancelFunc]
	// forcedLoginTime is when replaceRefusedLogin last got an issuer's verdict.
	forcedLoginTime atomic.Pointer[time.Time]

	mutex        sync.Mutex // Held during a renewal, but not during onRenew.
	timer        *time.Timer
	backoff      retry.Backoff
	timeoutCount int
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

func (r *renewer) start(session *Session, identity pki.Identity, sessionConfig SessionConfig, login LoginConfig) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.session, r.onRenew = session, sessionConfig.OnRenew
	r.backoff.MinDelay = minRenewalRetryDelay
	r.isStopped.Store(sessionConfig.IsRenewalDisabled)
	r.notAfter.Store(&identity.NotAfter)
	delay := computeRenewalDelay(identity)
	if r.appRole = login.AppRole; r.appRole != nil {
		login.GetJWT = r.appRole.GetSecretID
	}
	if login.GetJWT != nil && !sessionConfig.IsRenewalDisabled {
		r.getJWT, r.loginRole = login.GetJWT, login.Role
		delay = max(delay, time.Until(identity.NotAfter)/4)
	}
	r.timer = time.AfterFunc(delay, r.handleTimer)
}

// stop lets no further renewal start.
func (r *renewer) stop() {
	r.isStopped.Store(true)
	r.timer.Stop()
}

// waitForRenewal follows stop.
func (r *renewer) waitForRenewal(deadline time.Time) {
	if done := r.renewalDone.Load(); done != nil {
		select {
		case <-*done:
		case <-time.After(time.Until(deadline)):
		}
	}
}

func (r *renewer) handleTimer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A certificate from an external CA is left to that CA, until SetCredential restarts the timer.
	if r.getJWT != nil || pki.CheckRenewable(r.session.replicas.GetCredential().Chain) == nil {
		_ = r.renewAndReschedule() // It logs a failure.
	}
}

// renewAndReschedule needs the mutex. It does nothing after stop, or while an earlier renewal is in onRenew.
func (r *renewer) renewAndReschedule() error {
	done := make(chan struct{})
	if !r.renewalDone.CompareAndSwap(nil, &done) {
		return nil
	}
	defer func() {
		if r.isStopped.Load() {
			r.timer.Stop()
		}
		r.renewalDone.Store(nil)
		close(done)
	}()
	if r.isStopped.Load() {
		return nil
	}
	identity, err := r.renewCertificate()
	remaining := time.Until(*r.notAfter.Load())
	if err == nil {
		// A backdated certificate, or one that its CA's expiry cuts short, can be due at once.
		r.backoff.Reset()
		r.timer.Reset(max(computeRenewalDelay(identity), remaining/4, minRenewalRetryDelay))
		return nil
	}
	r.session.client.logger.Warn("certificate renewal failed", "id", r.session.id, "not_after", *r.notAfter.Load(), "error", err)
	if remaining > 0 || r.getJWT != nil { // An issuer renews only a valid certificate, but a login needs none.
		r.backoff.MaxDelay = max(minRenewalRetryDelay, min(maxRenewalRetryDelay, remaining.Abs()/4))
		r.timer.Reset(r.backoff.DrawDelay())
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
	if err := r.logInIf(ctx, r.needsLogin); err != nil {
		return fmt.Errorf("the certificate of %s has expired; log in again: %w", r.session.id, err)
	}
	return nil
}

// logInIf shares one login among concurrent requests, and retries until ctx ends while no issuer answers.
func (r *renewer) logInIf(ctx context.Context, isNeeded func() bool) error {
	logIn := func() (any, error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !isNeeded() {
			return nil, nil
		}
		return nil, r.renewAndReschedule()
	}
	_, err := callIssuer(ctx, r.session.issuer, func() (any, error) {
		select {
		case result := <-r.logins.DoChan("", logIn):
			return nil, result.Err
		case <-ctx.Done():
			return nil, issuerapi.ErrUnavailable
		}
	})
	return err
}

// isReplaceable reports that a new certificate may be accepted in place of the refused one of usedNotAfter: that of
// a login, which may have expired or have a revoked CA, or one that was renewed while the clocks were ahead (O8).
func (r *renewer) isReplaceable(usedNotAfter *time.Time) bool {
	if r.getJWT != nil {
		return true
	}
	encoded := r.session.replicas.GetCredential().Chain
	chain, err := pki.ParseChain(encoded)
	isFromFuture := err == nil && chain.GetNotBefore().After(time.Now())
	if isFromFuture && !r.isStopped.Load() && pki.CheckRenewable(encoded) == nil {
		return true
	}
	return r.notAfter.Load() != usedNotAfter // A concurrent request may have replaced it.
}

// runAdmitted runs request, which must be repeatable, after logInIfExpired. If the cluster or the issuer refuses a
// certificate for which isReplaceable holds, it repeats request with a new one.
func (r *renewer) runAdmitted(ctx context.Context, request func() error) error {
	for hasLoggedIn := false; ; hasLoggedIn = true {
		if err := r.logInIfExpired(ctx); err != nil {
			return err
		}
		usedNotAfter := r.notAfter.Load() // Each certificate has its own pointer.
		err := request()
		if !isNotAdmitted(err) && !errors.Is(err, issuerapi.ErrDenied) || !r.isReplaceable(usedNotAfter) || hasLoggedIn && time.Until(*usedNotAfter) >= expiryMargin {
			return err
		}
		if err := r.replaceRefusedLogin(ctx, usedNotAfter, err); err != nil {
			return err
		}
	}
}

// replaceRefusedLogin returns nil once the session has another certificate than the one of usedNotAfter,
// which was refused with cause.
func (r *renewer) replaceRefusedLogin(ctx context.Context, usedNotAfter *time.Time, cause error) error {
	isUnchanged := func() bool { return r.notAfter.Load() == usedNotAfter }
	if last := r.forcedLoginTime.Load(); last != nil && time.Since(*last) < forcedLoginInterval && isUnchanged() && !r.needsLogin() {
		return cause
	}
	err := r.logInIf(ctx, isUnchanged)
	if err == nil || errors.Is(err, ErrRejected) {
		r.forcedLoginTime.Store(new(time.Now()))
	}
	switch {
	case !isUnchanged(): // Even if onRenew has failed.
		return nil
	case errors.Is(err, ErrRejected):
		return fmt.Errorf("%w; a new login or renewal failed too: %v", cause, err)
	case err != nil:
		err = fmt.Errorf("the certificate of %s was refused; obtain another: %w", r.session.id, err)
		if r.getJWT != nil && isNotAdmitted(cause) { // It is no ErrDenied, because a later login may succeed.
			return verdictError{err, wire.Code_CODE_NOT_ADMITTED}
		}
		return err
	default:
		return cause
	}
}

func (r *renewer) renewCertificate() (pki.Identity, error) {
	privateKey, signer := generateKey()
	ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout<<min(r.timeoutCount, maxTimeoutDoublingCount))
	defer cancel()
	r.cancelAttempt.Store(&cancel)
	var certified issuerapi.Certified
	var err error
	if r.getJWT != nil {
		certified, err = r.logInAgain(ctx, signer)
	} else {
		certified, err = r.session.issuer.Renew(ctx, r.session.replicas.GetCredential(), signer)
	}
	if err != nil {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			r.timeoutCount++
		}
		return pki.Identity{}, err
	}
	r.timeoutCount = 0
	// Another ID would make a repeated write count as a new one (W2).
	if certified.Identity.ID != r.session.id {
		return pki.Identity{}, fmt.Errorf("%w: the issuer returned a certificate for %s", ErrDenied, certified.Identity.ID)
	}
	r.session.replicas.SetCredential(certified.Credential)
	r.notAfter.Store(&certified.Identity.NotAfter)
	if r.onRenew == nil {
		return certified.Identity, nil
	}
	r.mutex.Unlock() // onRenew may call SetCredential.
	err = r.onRenew(Credential{PrivateKey: privateKey, Chain: certified.Chain.GetCertificates()})
	r.mutex.Lock()
	if err != nil {
		return pki.Identity{}, fmt.Errorf("store the renewed credential: %w", err)
	}
	chain, err := pki.ParseChain(r.session.replicas.GetCredential().Chain)
	if err != nil {
		return pki.Identity{}, err
	}
	return chain.GetUnverifiedIdentity(), nil
}
