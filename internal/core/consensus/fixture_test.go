package consensus_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	preparePhase    = wire.Phase_PHASE_PREPARE
	commitPhase     = wire.Phase_PHASE_COMMIT
	viewChangePhase = wire.Phase_PHASE_VIEW_CHANGE

	memberCount = 7
	quorumSize  = 5
	// self is the member under test. It is the primary of view 6 only.
	self = 6
	// rotatedMember has promoted its standby key in the fixture's epoch.
	rotatedMember = 1
)

// quorumMembers is a quorum without self.
var quorumMembers = []int{0, 1, 2, 3, 4}

var getCluster = sync.OnceValue(func() *pkitest.Cluster {
	return pkitest.NewCluster(pkitest.Options{MemberCount: memberCount})
})

// fixture is one Core in epoch 1, whose peers the test scripts with real signatures. Records are
// synced and decisions are executed after each input.
type fixture struct {
	*pkitest.Cluster
	t      testing.TB
	epoch  *membership.Epoch
	core   *consensus.Core
	clock  *consensus.Clock
	outbox *consensus.Outbox
	// parent is the barrier that ended epoch 0.
	parent *operation.Block

	committed       []*operation.Block
	executedCount   int
	isExecutionHeld bool
	requestCount    uint64
}

func newFixture(t testing.TB) *fixture {
	cluster := getCluster()
	f := &fixture{Cluster: cluster, t: t, clock: &consensus.Clock{Now: cluster.Time}, outbox: consensus.NewOutbox(0)}
	f.parent = operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: 10, Time: cluster.Time.UnixNano()}, nil)
	keys := slices.Clone(cluster.Genesis.Epoch.Keys)
	keys[rotatedMember] = &wire.MemberKeys{ActiveKey: keys[rotatedMember].StandbyKey}
	var err error
	f.epoch, err = cluster.Genesis.Epoch.BuildNext(f.parent.Sequence, f.parent.Digest, cluster.Genesis.Epoch.MemberList, keys)
	require.NoError(t, err)
	f.core, err = consensus.NewCore(consensus.Config{
		Self:             self,
		MaxClockSkew:     30 * time.Second,
		Verifier:         signature.NewVerifier(1 << 10),
		Clock:            f.clock,
		Outbox:           f.outbox,
		HandleDecision:   func(decision consensus.Decision) { f.committed = append(f.committed, decision.Blocks...) },
		ReleaseDecisions: func(uint64) {},
	}, consensus.DurableState{
		Epoch:    cluster.Genesis.Epoch,
		HasEnded: true,
		Head:     consensus.Head{Reference: consensus.Reference{Sequence: f.parent.Sequence, Digest: f.parent.Digest}, Time: f.parent.Time},
	})
	require.NoError(t, err)
	f.core.RaiseRules(f.parent.Rules)
	f.core.StartEpoch(f.epoch)
	f.core.SetSigner(f.getSigner(self))
	f.advance()
	return f
}

// newFixtureWithTip returns a fixture that has accepted the NEW-VIEW of view 0.
func newFixtureWithTip(t *testing.T) *fixture {
	f := newFixture(t)
	f.sendNewView(f.buildNewView(0, nil))
	require.True(t, f.core.HasTip())
	return f
}

// getSigner returns a member's active key in the fixture's epoch.
func (f *fixture) getSigner(member int) signature.Signer {
	if member == rotatedMember {
		return f.Companies[member].StandbyKey.Signer
	}
	return f.Companies[member].ActiveKey.Signer
}

func (f *fixture) advance() {
	f.core.Advance()
	for !f.isExecutionHeld && f.executedCount < len(f.committed) {
		f.core.HandleExecution(f.committed[f.executedCount], false)
		f.executedCount++
		f.core.Advance()
	}
	if records := f.outbox.Records; len(records) > 0 {
		f.outbox.HandleSync(records[len(records)-1].Index)
		f.outbox.Records = nil
	}
}

// advanceClock runs the core every 5 ms for duration.
func (f *fixture) advanceClock(duration time.Duration) {
	for endTime := f.clock.Now.Add(duration); f.clock.Now.Before(endTime); {
		f.clock.Now = f.clock.Now.Add(5 * time.Millisecond)
		f.advance()
	}
}

func (f *fixture) sendMessage(member int, message *wire.PeerMessage, blocks ...*operation.Block) {
	f.core.HandleMessage(member, consensus.Message{PeerMessage: message, Blocks: blocks})
	f.advance()
}

func (f *fixture) sendStatus(status *wire.Status, members ...int) {
	for _, member := range members {
		f.core.HandleStatus(member, status, 0)
	}
	f.advance()
}

func (f *fixture) enterView(view uint64) {
	f.sendStatus(&wire.Status{Epoch: f.epoch.Number, RequestedView: view}, quorumMembers...)
	require.Equal(f.t, view, f.core.GetView())
}

func (f *fixture) buildRequest(transactionBytes int) *operation.Request {
	return f.signRequest(&wire.RequestBody{Transaction: make([]byte, transactionBytes)})
}

func (f *fixture) signRequest(body *wire.RequestBody) *operation.Request {
	f.requestCount++
	body.SessionId, body.RequestNumber, body.DeadlineNs = make([]byte, operation.SessionIDSize), f.requestCount, f.clock.Now.Add(time.Minute).UnixNano()
	return operation.SignRequest(f.epoch.ClusterID, f.Companies[0].Operator.Signer, body)
}

func (f *fixture) buildBlock(parent *operation.Block, requests ...*operation.Request) *operation.Block {
	return operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: f.epoch.Number, Sequence: parent.Sequence + 1, Parent: parent.Digest, Time: f.clock.Now.UnixNano()}, requests)
}

func buildBallot(phase wire.Phase, view uint64, block *operation.Block) *wire.Ballot {
	return &wire.Ballot{Phase: phase, Epoch: block.Epoch, View: view, Sequence: block.Sequence, Digest: slices.Clone(block.Digest[:])}
}

func (f *fixture) signVote(member int, ballot *wire.Ballot) *wire.Vote {
	return membership.SignBallot(f.epoch.ClusterID, member, f.getSigner(member), ballot)
}

func (f *fixture) signVotes(ballot *wire.Ballot, members ...int) []*wire.Vote {
	var votes []*wire.Vote
	for _, member := range members {
		votes = append(votes, f.signVote(member, ballot))
	}
	return votes
}

func assembleCertificate(ballot *wire.Ballot, votes []*wire.Vote) *wire.Certificate {
	certificate := &wire.Certificate{Ballot: ballot}
	for _, vote := range votes {
		certificate.Signatures = append(certificate.Signatures, &wire.MemberSignature{Member: vote.Member, Signature: vote.Signature})
	}
	return certificate
}

func (f *fixture) buildCertificate(phase wire.Phase, view uint64, block *operation.Block) *wire.Certificate {
	ballot := buildBallot(phase, view, block)
	return assembleCertificate(ballot, f.signVotes(ballot, quorumMembers...))
}

// buildViewChangeBallot describes lock, which may be nil.
func (f *fixture) buildViewChangeBallot(view uint64, lock *wire.Certificate) *wire.Ballot {
	ballot := lock.GetBallot()
	return &wire.Ballot{Phase: viewChangePhase, Epoch: f.epoch.Number, View: view, LockView: ballot.GetView(), Sequence: ballot.GetSequence(), Digest: ballot.GetDigest()}
}

// buildNewView returns a NEW-VIEW whose VIEW-CHANGEs all describe tip.
func (f *fixture) buildNewView(view uint64, tip *wire.Certificate) *wire.NewView {
	return &wire.NewView{Epoch: f.epoch.Number, View: view, Tip: tip, ViewChanges: f.signVotes(f.buildViewChangeBallot(view, tip), quorumMembers...)}
}

// sendNewView signs newView as its primary and sends it.
func (f *fixture) sendNewView(newView *wire.NewView) {
	primary := f.epoch.GetPrimary(newView.View)
	newView.PrimarySignature = f.getSigner(primary).Sign(consensus.BuildNewViewBytes(f.epoch.ClusterID, newView))
	f.sendMessage(primary, &wire.PeerMessage{Body: &wire.PeerMessage_NewView{NewView: newView}})
}

func (f *fixture) sendViewChange(member int, view uint64, lock *wire.Certificate) {
	viewChange := &wire.ViewChange{Vote: f.signVote(member, f.buildViewChangeBallot(view, lock)), Lock: lock}
	f.sendMessage(member, &wire.PeerMessage{Body: &wire.PeerMessage_ViewChange{ViewChange: viewChange}})
}

func wrapProposal(vote *wire.Vote, block *operation.Block) *wire.PeerMessage {
	return &wire.PeerMessage{Body: &wire.PeerMessage_Proposal{Proposal: &wire.Proposal{Vote: vote, Block: block.Encoded}}}
}

func wrapVote(phase wire.Phase, vote *wire.Vote) *wire.PeerMessage {
	if phase == commitPhase {
		return &wire.PeerMessage{Body: &wire.PeerMessage_Commit{Commit: vote}}
	}
	return &wire.PeerMessage{Body: &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: vote}}}
}

func (f *fixture) sendProposal(view uint64, block *operation.Block) {
	primary := f.epoch.GetPrimary(view)
	f.sendMessage(primary, wrapProposal(f.signVote(primary, buildBallot(preparePhase, view, block)), block), block)
}

func (f *fixture) sendVotes(phase wire.Phase, view uint64, block *operation.Block, members ...int) {
	for _, vote := range f.signVotes(buildBallot(phase, view, block), members...) {
		f.sendMessage(int(vote.Member), wrapVote(phase, vote))
	}
}

// commitBlock proposes block in view 0 and delivers a quorum of COMMITs.
func (f *fixture) commitBlock(block *operation.Block) {
	f.sendProposal(0, block)
	f.sendVotes(commitPhase, 0, block, quorumMembers...)
	require.Equal(f.t, block.Digest, f.core.GetHead().Digest)
}

func (f *fixture) findSentMessage(isMatch func(*wire.PeerMessage) bool) *wire.PeerMessage {
	for _, envelope := range f.outbox.Messages {
		if isMatch(envelope.Message) {
			return envelope.Message
		}
	}
	return nil
}

func (f *fixture) hasVoted(phase wire.Phase, view uint64, block *operation.Block) bool {
	ballot := buildBallot(phase, view, block)
	return f.findSentMessage(func(message *wire.PeerMessage) bool {
		return ballot.EqualVT(message.GetPrepare().GetVote().GetBallot()) || ballot.EqualVT(message.GetCommit().GetBallot())
	}) != nil
}

func (f *fixture) listNotices(kind consensus.NoticeKind) []consensus.Notice {
	return slices.DeleteFunc(slices.Clone(f.outbox.Notices), func(notice consensus.Notice) bool { return notice.Kind != kind })
}

// requireNotice checks the rule and the detail of the latest notice of a kind.
func (f *fixture) requireNotice(kind consensus.NoticeKind, expectedRule, expectedDetail string) {
	f.t.Helper()
	notices := f.listNotices(kind)
	require.NotEmpty(f.t, notices, "%s violated: no notice of kind=%s", expectedRule, kind)
	require.Equal(f.t, expectedRule, notices[len(notices)-1].Rule)
	require.Contains(f.t, notices[len(notices)-1].Detail, expectedDetail)
}
