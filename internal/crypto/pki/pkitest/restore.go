package pkitest

import (
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// IssueRootOperator returns an operator that the root signs at now.
func (c *Company) IssueRootOperator(name string, now time.Time) Key {
	privateKey, validity := c.GenerateKey(), pki.NewValidity(now, 24*time.Hour, time.Duration(c.parameters.MaxClockSkewNs))
	pair := requireValue(c.Root.IssueKeyPair(pki.RoleOperator, name, privateKey, validity))
	return c.buildKey(privateKey, pair.Chain)
}

// IssueOriginKey returns a signing key that the root signs for plan, as `heptad restore approve` does.
func (c *Company) IssueOriginKey(plan *membership.RestorePlan) Key {
	privateKey, lifetime := c.GenerateKey(), 2*time.Duration(c.parameters.RotationIntervalNs)
	validity := pki.NewValidity(time.Unix(0, plan.TimeNs), lifetime, time.Duration(c.parameters.MaxClockSkewNs))
	return c.buildKey(privateKey, requireValue(c.Root.IssueOriginKey(plan.Digest, privateKey, validity)).Chain)
}

// GetRootSigner returns the root's private key.
func (c *Company) GetRootSigner() signature.Signer {
	return requireValue(signature.NewSigner(c.Root.GetKeyPair().PrivateKey))
}

// AttestAuthority returns the change that keeps the issuer's CA valid after a restore of an earlier release.
func (c *Company) AttestAuthority() *wire.TrustChange {
	fingerprint := pki.ComputeFingerprint(c.Issuer.Certificate)
	return &wire.TrustChange{
		Kind: wire.TrustKind_TRUST_KIND_AUTHORITY, Basis: wire.TrustBasis_TRUST_BASIS_ATTESTED,
		Company: c.Name, Fingerprint: fingerprint[:],
	}
}

// SignConfirmation returns the operation with which operator sends statement to a restored cluster.
func (c *Company) SignConfirmation(clusterID wire.Digest, operator Key, statement *wire.TrustStatement) *wire.Operation {
	confirm := &wire.ConfirmTrust{Statement: wire.Encode(statement)}
	signed := membership.BuildConfirmationBytes(clusterID, operator.Identity.PublicKey, confirm.Statement)
	confirm.RootSignature = c.GetRootSigner().Sign(signed)
	return &wire.Operation{Kind: &wire.Operation_ConfirmTrust{ConfirmTrust: confirm}}
}

// Reissue replaces the issuer's CA and the operator with ones that the root signs at now, as `heptad company reissue`
// does.
func (c *Company) Reissue(now time.Time) {
	validity := pki.NewValidity(now, LongLifetime, restore.RootBackdating)
	c.Issuer = requireValue(c.Root.IssueAuthority(c.GenerateKey(), validity))
	c.Operator = c.IssueFor(pki.RoleOperator, "admin", now.Add(-time.Second), LongLifetime)
}

// BuildPublication returns the operation that publishes the company's wrapping keys, under certificates that its root
// signs at the given times.
func (c *Company) BuildPublication(issuerKeyTime, recoveryKeyTime time.Time) *wire.Operation {
	certify := func(role pki.Role, key *envelope.PrivateWrappingKey, now time.Time) *wire.WrappingKey {
		privateKey, validity := c.GenerateKey(), pki.NewValidity(now, LongLifetime, restore.RootBackdating)
		pair := requireValue(c.Root.IssueKeyPair(role, "", privateKey, validity))
		return envelope.SignWrappingKey(c.buildKey(privateKey, pair.Chain).Credential, key.GetPublicKey())
	}
	return &wire.Operation{Kind: &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: &wire.PublishWrappingKeys{
		IssuerKey:   certify(pki.RoleIssuer, c.IssuerWrappingKey, issuerKeyTime),
		RecoveryKey: certify(pki.RoleRecovery, c.RecoveryWrappingKey, recoveryKeyTime),
	}}}
}
