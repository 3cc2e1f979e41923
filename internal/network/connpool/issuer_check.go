package connpool

import (
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

var errMembersChanged = errors.New("the member list has changed")

// issuerVerdict is comparable, so that equal ones can be counted. It is zero for a call that failed otherwise.
type issuerVerdict struct {
	epochDigest wire.Digest
	refusal     wire.RefusalReason
}

type issuerAnswer struct {
	member  int
	verdict issuerVerdict
	err     error
}

// CheckIssuer returns nil once q members of one epoch admit an issuer's chain (R10). It needs no session, and follows
// the member list. It returns hostapi.ErrNotAdmitted or ErrHistoryChanged after such refusals, and ErrNoQuorum when
// ctx ends.
func (p *Pool) CheckIssuer(ctx context.Context, chain *wire.CertificateChain) error {
	for {
		if err := p.checkIssuerWithMembers(ctx, chain, p.GetMembers()); !errors.Is(err, errMembersChanged) {
			return err
		}
	}
}

func (p *Pool) checkIssuerWithMembers(ctx context.Context, chain *wire.CertificateChain, members *membership.MemberList) error {
	check := &wire.IssuerCheck{Chain: chain, ClusterId: p.config.ClusterID[:], MemberListVersion: members.Version}
	answers := make([]issuerAnswer, members.GetMemberCount())
	control := &wire.RequestControl{Call: &wire.RequestControl_IssuerCheck{IssuerCheck: check}}
	for reply := range p.askVoters(ctx, members, control) {
		latest := convertIssuerReply(reply)
		if errors.Is(latest.err, hostapi.ErrClosed) {
			return latest.err
		}
		if p.GetMembers() != members {
			return errMembersChanged
		}
		if latest.verdict == (issuerVerdict{}) {
			continue // A busy member closes the connection after its answer, which still counts.
		}
		answers[latest.member] = latest
		matchCount := 0
		for _, answer := range answers {
			if answer.verdict == latest.verdict {
				matchCount++
			}
		}
		switch refusal := latest.verdict.refusal; {
		case matchCount < members.GetQuorumSize():
		case latest.err == nil:
			return nil
		case refusal == wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED:
			return hostapi.ErrNotAdmitted
		case refusal == wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED:
			return hostapi.ErrHistoryChanged
		}
	}
	return fmt.Errorf("check the issuer's certificate: %w: %w (%s)",
		ErrNoQuorum, DescribeContextEnd(ctx), p.driver.describeMembers())
}

func convertIssuerReply(reply memberReply) issuerAnswer {
	switch member, err := reply.member, reply.err; {
	case err != nil:
		return issuerAnswer{member: member, verdict: issuerVerdict{refusal: hostapi.GetRefusalReason(err)}, err: err}
	case reply.epoch == nil:
		return issuerAnswer{member: member, err: quorum.ErrMalformedReply}
	default:
		return issuerAnswer{member: member, verdict: issuerVerdict{epochDigest: reply.epoch.Digest}}
	}
}
