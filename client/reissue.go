package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// CompleteReissue revokes the first certificate of each of replacedChains, publishes the wrapping keys in description,
// and then revokes the signing keys under those certificates. The certificates go first, because their holders can
// exhaust the rate limits of the other steps. A rate-limited step is retried until ctx ends, and a failed step does
// not cancel the later ones. It returns the result of the publication, and the first error.
//
// It returns ErrInvalid and writes nothing if the session's own certificate would be revoked.
func (s *Session) CompleteReissue(
	ctx context.Context, description []byte, replacedChains [][]*x509.Certificate,
) (WriteResult, error) {
	if err := s.checkReplacedChains(replacedChains); err != nil {
		return WriteResult{}, err
	}
	return runWrites(ctx, func(ctx context.Context) (WriteResult, error) {
		var firstErr error
		var revocations []*certificateRevocation
		for index, chain := range replacedChains {
			revocation, err := s.buildRevocation(ctx, chain[0], chain[1:])
			if err == nil {
				write := func() (WriteResult, error) { return s.writeRevocation(ctx, revocation) }
				_, err = connpool.RetryRequest(ctx, ErrRateLimited, write)
			}
			if err == nil {
				revocations = append(revocations, revocation)
			} else {
				firstErr = cmp.Or(firstErr, fmt.Errorf("pending_revocations[%d]: %w", index, err))
			}
		}
		result, err := connpool.RetryRequest(ctx, ErrRateLimited, func() (WriteResult, error) {
			return s.PublishWrappingKeys(ctx, description)
		})
		firstErr = cmp.Or(firstErr, err)
		for _, revocation := range revocations { // These go last, because they can end the quorum.
			firstErr = cmp.Or(firstErr, s.completeRevocation(ctx, revocation))
		}
		return result, firstErr
	})
}

func (s *Session) checkReplacedChains(replacedChains [][]*x509.Certificate) error {
	ownChain, err := pki.ParseChain(s.replicas.GetCredential().Chain)
	if err != nil {
		return err
	}
	for index, chain := range replacedChains {
		if len(chain) == 0 || slices.Contains(chain, nil) {
			return fmt.Errorf("%w: pending_revocations[%d] lacks a certificate", ErrInvalid, index)
		}
		if slices.Contains(ownChain.GetUnverifiedIdentity().Fingerprints, pki.ComputeFingerprint(chain[0])) {
			return fmt.Errorf("%w: pending_revocations[%d] covers the credential of %s that is in use; use the new "+
				"operator's, or repeat `heptad company reissue` if it has failed", ErrInvalid, index, s.id)
		}
	}
	return nil
}
