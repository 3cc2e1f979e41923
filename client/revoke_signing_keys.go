package client

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

// revokeDescendantKeys ends the votes of the company's signing keys that descend from the revoked CA or enrollment key
// with this fingerprint (M10). Only a barrier can, because verifiers know the epoch and not the revocations.
func (s *Session) revokeDescendantKeys(ctx context.Context, fingerprint wire.Digest) error {
	// The first pass can leave the member awaiting a key, and the second then ends its interim keys.
	const maxPassCount = 2
	for passCount := 0; ; passCount++ {
		record, err := s.readEpoch(ctx, &wire.EpochQuery{IncludeCertificates: true})
		if err != nil {
			return err
		}
		revocations, err := record.listKeyRevocations(record.FindMember(s.company), fingerprint)
		if err != nil || len(revocations) == 0 {
			return err
		}
		if passCount == maxPassCount {
			return errors.New("the epoch does not list it among the revoked CAs")
		}
		if err := s.sendKeyRevocations(ctx, revocations); err != nil {
			return err
		}
	}
}

func (s *Session) sendKeyRevocations(ctx context.Context, revocations []*wire.RevokeKey) error {
	for _, revoke := range revocations {
		send := func() (WriteResult, error) { return s.sendRevokeKey(ctx, s.company, revoke) }
		if _, err := connpool.RetryRequest(ctx, ErrRateLimited, send); err != nil {
			return err
		}
	}
	return nil
}

// listKeyRevocations returns no command if no key that descends from fingerprint can vote for member.
func (r epochRecord) listKeyRevocations(member int, fingerprint wire.Digest) ([]*wire.RevokeKey, error) {
	isFingerprint := func(listed []byte) bool { return bytes.Equal(listed, fingerprint[:]) }
	if slices.ContainsFunc(r.GetAwaitedKey(member).GetRevokedFingerprints(), isFingerprint) {
		return nil, nil
	}
	return r.selectKeyRevocations(member, func(_ *wire.CertificateChain, fingerprints []wire.Digest) bool {
		return slices.Contains(fingerprints, fingerprint)
	})
}

// selectKeyRevocations returns the commands that end the member's interim keys, or its keys in the log if isRevoked
// holds for the active one's chain and its fingerprints.
func (r epochRecord) selectKeyRevocations(
	member int, isRevoked func(active *wire.CertificateChain, fingerprints []wire.Digest) bool,
) (commands []*wire.RevokeKey, err error) {
	keys := r.GetMemberKeys(member)
	if awaited := keys.AwaitedKey; awaited != nil {
		return []*wire.RevokeKey{{Member: uint32(member), BarrierDigest: awaited.BarrierDigest}}, nil
	}
	if len(keys.ActiveKey) == 0 {
		return nil, nil
	}
	if member >= len(r.certificates) {
		return nil, errors.New("the epoch record lacks the member's certificates")
	}
	active := r.certificates[member].GetActiveChain()
	chain, err := pki.ParseChain(active)
	if err != nil || !isRevoked(active, chain.GetUnverifiedIdentity().Fingerprints) {
		return nil, err
	}
	// No query returns the standby key's chain. That key goes first, so that it is never promoted.
	for _, publicKey := range [][]byte{keys.StandbyKey, keys.ActiveKey} {
		if len(publicKey) > 0 {
			commands = append(commands, &wire.RevokeKey{Member: uint32(member), PublicKey: publicKey})
		}
	}
	return commands, nil
}
