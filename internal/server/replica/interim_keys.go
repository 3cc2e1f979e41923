package replica

import (
	"context"
	"crypto/ed25519"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
)

// createInterimKeys answers the node's requests for an interim key (M7). It needs neither the disk nor a quorum.
func (r *replica) createInterimKeys(ctx context.Context) {
	for requests := r.interimKeyRequests.takeAll(ctx); requests != nil; requests = r.interimKeyRequests.takeAll(ctx) {
		for _, request := range requests {
			r.retryUntilSuccess(ctx, "cannot obtain an interim signing key from the issuer", func(ctx context.Context) error {
				return r.createInterimKey(ctx, request)
			})
		}
	}
}

func (r *replica) createInterimKey(ctx context.Context, request node.InterimKeyRequest) error {
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	signer := signature.NewEd25519Signer(privateKey)
	certified, err := r.issuer.CertifyInterimKey(ctx, r.enrollment, request.BarrierDigest, request.EpochClaim, signer)
	if err != nil {
		return err
	}
	r.inbox.pushLocal(node.InterimKeyCreated{Credential: certified.Credential})
	return nil
}
