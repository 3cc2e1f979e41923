package issuerapi

import (
	"context"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// CertifyInterimKey is CertifyReplicaKey for a signing key that votes after this barrier (M7).
func (c *Caller) CertifyInterimKey(
	ctx context.Context, enrollment membership.Credential, barrierDigest wire.Digest, signer signature.Signer,
) (Certified, error) {
	call := pendingCall{credential: &enrollment, isDenialLocal: true}
	return c.certifyKey(ctx, call, signer, func(request *wire.CertificateRequest) *wire.IssuerCall {
		request.BarrierDigest = barrierDigest[:]
		return &wire.IssuerCall{Kind: &wire.IssuerCall_CertifySigningKey{CertifySigningKey: request}}
	})
}
