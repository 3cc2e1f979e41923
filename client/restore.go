package client

import (
	"context"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ReadHoldPage returns a page of the holds that a restore has left on the session's company, for `heptad restore
// holds`. It needs an operator. docs/internals/backup-format.md names the formats of query and the result.
func (s *Session) ReadHoldPage(ctx context.Context, query []byte) ([]byte, error) {
	decoded := &wire.HoldListQuery{}
	if err := wire.DecodeBounded(query, decoded); err != nil {
		return nil, newInvalidError(err)
	}
	answer, err := s.read(ctx, "holds of "+s.company, &wire.Query{Kind: &wire.Query_HoldList{HoldList: decoded}})
	if err != nil {
		return nil, err
	}
	return wire.Encode(answer.Result.GetHoldList()), nil
}

// ConfirmTrust sends a statement that the company's root has signed for the session's key, for `heptad restore
// confirm`. It needs an operator. docs/internals/backup-format.md names the formats.
func (s *Session) ConfirmTrust(ctx context.Context, statement, rootSignature []byte) (WriteResult, error) {
	confirm := &wire.ConfirmTrust{Statement: statement, RootSignature: rootSignature}
	entry := &wire.Operation{Kind: &wire.Operation_ConfirmTrust{ConfirmTrust: confirm}}
	return s.writeOperations(ctx, "confirmation of "+s.company, entry)
}

// RevokeUnconfirmedKeys follows the last ConfirmTrust of `heptad restore confirm`, whose changes are all in statement.
// It revokes the company's signing keys unless statement names their CA and revokes nothing in their chain. A write
// ends no epoch, so they would otherwise keep voting. It always revokes interim keys, whose CAs are unknown.
func (s *Session) RevokeUnconfirmedKeys(ctx context.Context, statement []byte) error {
	decoded := &wire.TrustStatement{}
	if err := wire.DecodeBounded(statement, decoded); err != nil {
		return newInvalidError(err)
	}
	record, err := s.readEpoch(ctx, &wire.EpochQuery{IncludeCertificates: true})
	if err != nil {
		return err
	}
	isUnconfirmed := func(active *wire.CertificateChain, fingerprints []wire.Digest) bool {
		isStated := func(kind wire.TrustKind) bool {
			return slices.ContainsFunc(decoded.Changes, func(change *wire.TrustChange) bool {
				fingerprint, err := wire.ParseDigest(change.Fingerprint)
				return err == nil && change.Kind == kind && change.Basis != wire.TrustBasis_TRUST_BASIS_CLEARED &&
					slices.Contains(fingerprints, fingerprint)
			})
		}
		hasAuthority := len(active.Certificates) > 1 // The root signs the keys of an approval.
		return (hasAuthority && !isStated(wire.TrustKind_TRUST_KIND_AUTHORITY)) ||
			isStated(wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE)
	}
	revocations, err := record.selectKeyRevocations(record.FindMember(s.company), isUnconfirmed)
	if err != nil {
		return err
	}
	return s.sendKeyRevocations(ctx, revocations)
}
