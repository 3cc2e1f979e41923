package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

const (
	issuerCallTimeout = 2 * time.Second
	retryDelay        = 100 * time.Millisecond
	// minRenewalInterval bounds the renewals that peers can cause by rejecting a binding.
	minRenewalInterval = 500 * time.Millisecond
	// maxRenewalCheckInterval notices a step of the wall clock, which timers do not follow.
	maxRenewalCheckInterval = time.Second
)

// channelCredentials are the keys that bind connections. They exist only in memory.
type channelCredentials struct {
	service.Credentials
	certificate *tls.Certificate
	notBefore   time.Time
	issueTime   time.Time
}

// computeRenewalDelay returns how long after now the credentials need no renewal. Credentials that are
// not yet valid were issued before a clock was set back. No peer may report that, because peers keep
// the previous binding, but every client's handshake fails.
func (c *channelCredentials) computeRenewalDelay(now time.Time, rotationInterval time.Duration) time.Duration {
	if now.Before(c.notBefore) {
		return 0
	}
	return node.ComputeRenewalTime(c.issueTime, c.NotAfter, rotationInterval).Sub(now)
}

func (r *replica) getCertificate() *tls.Certificate { return r.credentials.Load().certificate }

// loadEnrollment checks no signature, because the trust file may predate the company's root.
func (r *replica) loadEnrollment(path, trustDomain string) error {
	pair, err := config.LoadKeyPair(path)
	if err != nil {
		return err
	}
	chain, err := pki.ParseChain(pair.Chain)
	if err != nil {
		return err
	}
	identity := chain.GetUnverifiedIdentity()
	if identity.Role != pki.RoleReplicaEnrollment || chain.TrustDomain != trustDomain {
		return fmt.Errorf("%s is for %s, expected the role %s in %s",
			path, identity.ID, pki.RoleReplicaEnrollment, trustDomain)
	}
	if r.enrollment, err = membership.NewCredential(pair); err != nil {
		return err
	}
	r.resumptionKey, err = channel.DeriveResumptionKey(r.genesis.ClusterID, pair.PrivateKey)
	return err
}

// retryUntilSuccess repeats a call to the issuer until it succeeds, and reports whether it did before ctx ended.
func (r *replica) retryUntilSuccess(ctx context.Context, failureMessage string, attempt func(context.Context) error) bool {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, issuerCallTimeout)
		err := attempt(attemptCtx)
		cancel()
		r.isIssuerReachable.Store(err == nil)
		if err == nil {
			return true
		}
		if !retry.SleepFor(ctx, retryDelay) {
			return false
		}
		r.monitor.logWarning(failureMessage, "error", err)
	}
}

// createCertifiedKey generates a key and has the issuer certify it (K2).
func (r *replica) createCertifiedKey(ctx context.Context, role pki.Role) (ed25519.PrivateKey, issuerapi.Certified, error) {
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, issuerapi.Certified{}, err
	}
	certified, err := r.issuer.CertifyReplicaKey(ctx, r.enrollment, role, signature.NewEd25519Signer(privateKey))
	if err != nil {
		return nil, issuerapi.Certified{}, fmt.Errorf("certify a %s key: %w", role, err)
	}
	return privateKey, certified, nil
}

// obtainCredentials returns new credentials, or nil if ctx ends first.
func (r *replica) obtainCredentials(ctx context.Context) (credentials *channelCredentials) {
	r.retryUntilSuccess(ctx, "cannot obtain channel certificates from the issuer", func(ctx context.Context) error {
		privateKey, certified, err := r.createCertifiedKey(ctx, pki.RoleReplicaChannel)
		if err != nil {
			return err
		}
		_, signing, err := r.createCertifiedKey(ctx, pki.RoleReplicaSigning)
		if err != nil {
			return err
		}
		credentials = &channelCredentials{
			// Of the two certificates, the channel's expires first and the signing key's begins last.
			Credentials: service.Credentials{Channel: certified.Credential, PeerSigning: signing.Credential,
				NotAfter: certified.Identity.NotAfter},
			certificate: transport.NewCertificate(privateKey, certified.Chain),
			notBefore:   signing.Identity.NotBefore,
			issueTime:   time.Now(),
		}
		return nil
	})
	return credentials
}

// renewCredentials replaces the channel credentials one rotation interval before they expire, or
// when a peer rejects them. Connections are bound again; none reconnects (K3).
func (r *replica) renewCredentials(ctx context.Context) {
	rotationInterval := time.Duration(r.genesis.Message.Parameters.RotationIntervalNs)
	for ctx.Err() == nil {
		current, now := r.credentials.Load(), time.Now()
		remaining := current.computeRenewalDelay(now, rotationInterval)
		if remaining > 0 {
			select {
			case <-time.After(min(remaining, maxRenewalCheckInterval)):
				continue
			case <-r.mustRenew:
			case <-ctx.Done():
				return
			}
		}
		next := r.obtainCredentials(ctx)
		if next == nil {
			return
		}
		if isRoutine := remaining <= 0 && !now.Before(current.notBefore); isRoutine {
			r.announceBinding(ctx, &next.Credentials, nil)
		}
		r.credentials.Store(next)
		r.links.rebindAll()
		r.monitor.incrementCounter("channel.renewals")
		retry.SleepFor(ctx, minRenewalInterval)
		select {
		case <-r.mustRenew: // It was about the previous binding, or the peer will repeat it.
		default:
		}
	}
}
