package issuerapi

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hedgeDelay is how long a call waits for a silent issuer before it also goes to the next one.
const hedgeDelay = 250 * time.Millisecond

// BusyNoticeDelay is when an issuer that the cluster answers sends its first pending notice. The call then waits for
// stallTimeout more, because a handshake and a read at the next issuer would multiply the load of a burst.
const BusyNoticeDelay = hedgeDelay / 2

// fallbackLifetime is how long calls avoid an issuer that has failed or was slow.
const fallbackLifetime = time.Minute

// Bounds of the time between a Caller's retries while no issuer answers.
const (
	minRetryInterval = 10 * time.Millisecond
	maxRetryInterval = 2 * time.Second
)

// Config selects a company's issuers.
type Config struct {
	// Address is HOST:PORT, or several separated by commas.
	Address   string
	ClusterID wire.Digest
	Members   *membership.MemberList
	// GetMembers, if set, replaces Members with a list that can change.
	GetMembers func() *membership.MemberList
	// Company is the member whose root must vouch for the issuers.
	Company string
	// Enrollment is set only by a replica. Its key selects the capacity that the issuers reserve for it.
	Enrollment signature.Signer
	// CheckAdmission returns nil if the cluster admits an issuer's chain (R10). Only LogIn needs it.
	CheckAdmission func(ctx context.Context, chain *wire.CertificateChain) error
}

// Caller calls one company's issuers for any number of identities. It is safe for concurrent use.
type Caller struct {
	config    Config
	endpoints []*endpoint
	retries   *retry.Budget
	// hasAnswer is set by the first response of any issuer.
	hasAnswer atomic.Bool
	// fallback, unless it is nil or has expired, precedes the first endpoint.
	fallback atomic.Pointer[fallback]
}

// fallback is an endpoint that completed a call before the preferred one.
type fallback struct {
	endpointIndex int
	expiryTime    time.Time
}

// pendingCall can be sent to any number of issuers, concurrently.
type pendingCall struct {
	// credential is nil for an anonymous call.
	credential   *membership.Credential
	resultCount  int
	buildMessage func(Channel) *wire.IssuerCall
	// admissionTime, unless it is zero, restricts the call to issuers that the cluster has admitted since then.
	admissionTime time.Time
	// isDenialLocal reports that a denial depends on one issuer's files, so that another may serve the call.
	isDenialLocal bool
	// loginSigner is the key that a login has certified.
	loginSigner signature.Signer
	// allowsSession lets the session of credential on a connection replace its signature (D2).
	allowsSession bool
	// onPending, if not nil, is called for each pending notice.
	onPending func()
	// resetHedge, if not nil, sets the time from now at which the call also goes to the next issuer.
	resetHedge func(delay time.Duration)
}

// getSessionKey returns the public key that the call proves if it opens a session, or nil.
func (c *pendingCall) getSessionKey() []byte {
	switch {
	case c.allowsSession:
		return c.credential.Signer.GetPublicKey()
	case c.loginSigner != nil:
		return c.loginSigner.GetPublicKey()
	}
	return nil
}

// endpointAnswer is the outcome of a call at one issuer.
type endpointAnswer struct {
	endpointIndex int
	results       []*wire.IssuerResult
	err           error
}

// NewCaller returns a Caller that connects to an issuer on demand, and keeps that one connection.
func NewCaller(settings Config) *Caller {
	c := &Caller{config: settings}
	c.retries = retry.NewBudget(retry.Backoff{MinDelay: minRetryInterval, MaxDelay: maxRetryInterval})
	for _, address := range config.SplitAddressList(settings.Address) {
		c.endpoints = append(c.endpoints, &endpoint{
			caller: c, address: address, admissionPermits: make(chan struct{}, maxAdmissionCheckCount),
		})
	}
	return c
}

// Close closes the idle connections, and the others as their calls end.
func (c *Caller) Close() {
	for _, endpoint := range c.endpoints {
		endpoint.close()
	}
}

// WaitForRetry precedes the repetition of a call that failed with ErrUnavailable. It returns only the error of ctx.
func (c *Caller) WaitForRetry(ctx context.Context) error { return c.retries.Acquire(ctx) }

// FetchCertificates returns the chains of the issuers that complete a handshake, or ErrUnavailable if none does.
func (c *Caller) FetchCertificates(ctx context.Context) (certificates []*x509.Certificate, err error) {
	for _, endpoint := range c.endpoints {
		dialContext, cancel := context.WithTimeout(ctx, 2*stallTimeout)
		dialed, dialErr := endpoint.dialIssuer(dialContext, endpoint.getMembers(), false, nil)
		if cancel(); dialErr == nil {
			certificates = append(certificates, dialed.GetPeerCertificates()...)
			dialed.Close()
		}
		err = errors.Join(err, dialErr)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return certificates, nil
}

// startCall sends exactly one answer to answers, which must have capacity for it.
func (c *Caller) startCall(ctx context.Context, endpointIndex int, call pendingCall, answers chan<- endpointAnswer) {
	go func() {
		results, err := c.endpoints[endpointIndex].callIssuer(ctx, call)
		answers <- endpointAnswer{endpointIndex: endpointIndex, results: results, err: err}
	}()
}

// getPreferredIndex returns 0 unless the first issuer has recently failed. That one should be the nearest: a new
// connection to another site costs three round trips.
func (c *Caller) getPreferredIndex() int {
	if last := c.fallback.Load(); last != nil && time.Now().Before(last.expiryTime) {
		return last.endpointIndex
	}
	return 0
}

// callAnyIssuer tries the issuers in turn until each entry has a result that no other issuer would improve.
func (c *Caller) callAnyIssuer(ctx context.Context, call pendingCall) ([]*wire.IssuerResult, error) {
	endpointCount := len(c.endpoints)
	if endpointCount == 1 {
		return c.endpoints[0].callIssuer(ctx, call)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan endpointAnswer, endpointCount)
	firstIndex := c.getPreferredIndex()
	results := make([]*wire.IssuerResult, call.resultCount)
	var errs []error
	for startedCount, answerCount := 0, 0; answerCount < endpointCount; {
		var hedgeTimeout <-chan time.Time
		if startedCount < endpointCount {
			hedge := time.NewTimer(hedgeDelay)
			hedgeTimeout, call.onPending = hedge.C, sync.OnceFunc(func() { hedge.Reset(stallTimeout) })
			call.resetHedge = func(delay time.Duration) { hedge.Reset(delay) }
			c.startCall(ctx, (firstIndex+startedCount)%endpointCount, call, answers)
			startedCount++
		}
		select {
		case <-hedgeTimeout:
		case answer := <-answers:
			answerCount++
			if errors.Is(answer.err, ErrUnavailable) || errors.Is(answer.err, ErrUntrusted) || call.isDenialLocal && errors.Is(answer.err, ErrDenied) {
				errs = append(errs, answer.err)
			} else if answer.err != nil {
				return nil, answer.err
			} else if mergeResults(results, answer.results) {
				if answer.endpointIndex != firstIndex {
					c.fallback.Store(&fallback{endpointIndex: answer.endpointIndex, expiryTime: time.Now().Add(fallbackLifetime)})
				}
				return results, nil
			}
		}
	}
	// A token that the reachable issuers do not know may belong to an unreachable one.
	if len(errs) == endpointCount || len(errs) > 0 && slices.ContainsFunc(results, isUnknownToken) {
		return nil, errors.Join(errs...)
	}
	return results, nil
}

// mergeResults keeps the best result of each entry in merged, and reports whether all are final.
func mergeResults(merged, results []*wire.IssuerResult) (isFinal bool) {
	for index, result := range results {
		if merged[index] == nil || !isFinalResult(merged[index]) && !isUnknownToken(result) {
			merged[index] = result
		}
	}
	return !slices.ContainsFunc(merged, func(result *wire.IssuerResult) bool { return !isFinalResult(result) })
}

func isUnknownToken(result *wire.IssuerResult) bool {
	return result.GetFailure().GetReason() == wire.IssuerFailure_REASON_UNKNOWN_TOKEN
}

func isFinalResult(result *wire.IssuerResult) bool {
	return !isUnknownToken(result) && result.GetFailure().GetReason() != wire.IssuerFailure_REASON_UNAVAILABLE
}
