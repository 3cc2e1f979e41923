package consensus

import "github.com/rivenmoor/heptad/internal/wire"

// PeerVotes holds the latest vote of each member. A replica shows it to a member that has restarted, which then
// knows if its disk is old (C3). Votes need not be verified, because only their signer ever receives them.
type PeerVotes [wire.MaxMemberCount]*wire.Vote

// AddVote keeps vote unless its member has a later one.
func (p *PeerVotes) AddVote(vote *wire.Vote) {
	if vote.GetBallot() == nil || vote.Member >= wire.MaxMemberCount || len(vote.Signature) > wire.MaxMemberSignatureBytes {
		return
	}
	if known := p[vote.Member]; known == nil || compareSigningOrder(vote.Ballot, known.Ballot) > 0 {
		p[vote.Member] = vote
	}
}

// AddCertificate calls AddVote for each signature.
func (p *PeerVotes) AddCertificate(certificate *wire.Certificate) {
	for _, entry := range certificate.GetSignatures() {
		p.AddVote(&wire.Vote{Ballot: certificate.Ballot, Member: entry.Member, Signature: entry.Signature})
	}
}

// GetVote returns a copy of a member's latest vote, or nil.
func (p *PeerVotes) GetVote(member int) *wire.Vote {
	if p[member] == nil {
		return nil
	}
	return copyVote(p[member])
}

// ListVotes returns a copy of each member's latest vote.
func (p *PeerVotes) ListVotes() (votes []*wire.Vote) {
	for _, vote := range p {
		if vote != nil {
			votes = append(votes, copyVote(vote))
		}
	}
	return votes
}
