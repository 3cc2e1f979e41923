package issuerapi

import (
	"context"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// CertifySigningKey is CertifyReplicaKey for a signing key that is in the log, or will be (M5).
func (c *Caller) CertifySigningKey(
	ctx context.Context, enrollment membership.Credential, claim *wire.EpochClaim, signer signature.Signer,
) (Certified, error) {
	return c.certifyWithClaim(ctx, enrollment, nil, claim, signer)
}

// CertifyInterimKey is CertifyReplicaKey for a signing key that votes after this barrier (M7).
func (c *Caller) CertifyInterimKey(
	ctx context.Context, enrollment membership.Credential, barrierDigest wire.Digest, claim *wire.EpochClaim,
	signer signature.Signer,
) (Certified, error) {
	return c.certifyWithClaim(ctx, enrollment, barrierDigest[:], claim, signer)
}

func (c *Caller) certifyWithClaim(
	ctx context.Context, enrollment membership.Credential, barrierDigest []byte, claim *wire.EpochClaim,
	signer signature.Signer,
) (Certified, error) {
	call := pendingCall{credential: &enrollment, isDenialLocal: true}
	return c.certifyKey(ctx, call, signer, func(request *wire.CertificateRequest) *wire.IssuerCall {
		request.BarrierDigest, request.EpochClaim = barrierDigest, claim
		return &wire.IssuerCall{Kind: &wire.IssuerCall_CertifySigningKey{CertifySigningKey: request}}
	})
}
