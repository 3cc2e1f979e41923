package connpool

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// FetchBackupPart asks one member about the checkpoint that the session's company requested at
// sequence: for a part, or for its signature if part is nil. The reply is not verified.
func (s *Session) FetchBackupPart(ctx context.Context, member int, sequence uint64, part *uint32) (*wire.BackupPart, error) {
	request := &wire.BackupFetch{Sequence: sequence, Part: part}
	control := &wire.RequestControl{Call: &wire.RequestControl_BackupFetch{BackupFetch: request}}
	received, err := s.askMember(ctx, member, control)
	if err == nil && received.GetBackupPart() == nil {
		return nil, quorum.ErrMalformedReply
	}
	return received.GetBackupPart(), err
}

type checkpointStatement struct {
	member int
	epoch  *membership.Epoch
	digest wire.Digest
	part   *wire.BackupPart
	err    error
}

// CertifyCheckpoint collects, directly from q members, signatures of one epoch on the checkpoint that
// the session's company requested at sequence.
func (s *Session) CertifyCheckpoint(ctx context.Context, sequence uint64) (*wire.CheckpointCertificate, error) {
	members := s.pool.GetMembers()
	statements := make([]checkpointStatement, members.GetMemberCount())
	for latest := range pollVoters(ctx, members, func(ctx context.Context, member int) checkpointStatement {
		return s.fetchStatement(ctx, member, sequence)
	}) {
		statements[latest.member] = latest
		if certificate := assembleCertificate(statements, latest); certificate != nil {
			return certificate, nil
		}
	}
	err := fmt.Errorf("%w: fewer than %d members signed the checkpoint at sequence %d: %w", ErrNoQuorum, members.GetQuorumSize(), sequence, DescribeContextEnd(ctx))
	for _, statement := range statements {
		if statement.err != nil {
			err = fmt.Errorf("%w; %s: %w", err, members.Members[statement.member].Name, statement.err)
		}
	}
	return nil, err
}

func (s *Session) fetchStatement(ctx context.Context, member int, sequence uint64) checkpointStatement {
	statement := checkpointStatement{member: member}
	part, err := s.FetchBackupPart(ctx, member, sequence, nil)
	if err == nil {
		statement.part = part
		statement.epoch, err = s.pool.DecodeEpoch(part.Epoch)
	}
	if err == nil {
		statement.digest, err = wire.ParseDigest(part.StateDigest)
	}
	if err == nil {
		err = operation.VerifyCheckpointSignature(statement.epoch, sequence, statement.digest, statement.buildSignature(), part.Chain)
	}
	if err != nil {
		return checkpointStatement{member: member, err: err}
	}
	return statement
}

func (s checkpointStatement) buildSignature() *wire.MemberSignature {
	return &wire.MemberSignature{Member: uint32(s.member), Signature: s.part.Signature}
}

// getVerifiedChain omits all that no check has covered. An interim key's signature carries its own chain (M7).
func (s checkpointStatement) getVerifiedChain() *wire.CertificateChain {
	if s.epoch.GetAwaitedKey(s.member) != nil {
		return &wire.CertificateChain{}
	}
	return membership.CopyChain(s.part.Chain)
}

// assembleCertificate returns nil unless a quorum of statements matches latest.
func assembleCertificate(statements []checkpointStatement, latest checkpointStatement) *wire.CheckpointCertificate {
	if latest.epoch == nil {
		return nil
	}
	certificate := &wire.CheckpointCertificate{MemberList: latest.epoch.MemberList.Encoded, Epoch: latest.epoch.Encoded}
	for _, statement := range statements {
		if statement.epoch != nil && statement.epoch.Digest == latest.epoch.Digest && statement.digest == latest.digest {
			certificate.Signatures = append(certificate.Signatures, statement.buildSignature())
			certificate.Chains = append(certificate.Chains, statement.getVerifiedChain())
		}
	}
	if len(certificate.Signatures) < latest.epoch.GetQuorumSize() {
		return nil
	}
	return certificate
}
