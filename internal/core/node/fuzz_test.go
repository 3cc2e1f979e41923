package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fuzzedMember is the replica under test. Member 0 is the primary.
const fuzzedMember = 3

func openNode(cluster *pkitest.Cluster, verifier *signature.Verifier, records []*wire.Record) (*node.Node, error) {
	config := node.Config{Genesis: cluster.Genesis, Self: fuzzedMember, Store: mvcc.NewMemoryStore(), Verifier: verifier, Records: records, Limits: node.DefaultLimits()}
	for _, key := range []pkitest.Key{cluster.Companies[fuzzedMember].ActiveKey, cluster.Companies[fuzzedMember].StandbyKey} {
		config.Keys = append(config.Keys, node.SigningKey{Signer: key.Signer, Chain: key.Chain, NotAfter: key.Identity.NotAfter})
	}
	return node.Open(config, cluster.Time)
}

// applyEffects syncs records and runs jobs until the node asks for neither, and returns the records.
func applyEffects(t testing.TB, replica *node.Node, now time.Time) []*wire.Record {
	var records []*wire.Record
	for {
		effects := replica.TakeEffects(now)
		require.NoError(t, effects.Failure)
		if len(effects.Records)+len(effects.Jobs) == 0 {
			return records
		}
		if records = append(records, effects.Records...); len(effects.Records) > 0 {
			replica.HandleEvent(now, node.RecordsSynced{Index: records[len(records)-1].Index})
		}
		for _, job := range effects.Jobs {
			replica.HandleEvent(now, job.Run())
		}
	}
}

// splitFrames splits input into length-prefixed frames, and drops a malformed remainder.
func splitFrames(input []byte) [][]byte {
	var frames [][]byte
	for {
		frame, length := protowire.ConsumeBytes(input)
		if length < 0 {
			return frames
		}
		frames, input = append(frames, slices.Clone(frame)), input[length:]
	}
}

func buildFirstBlock(cluster *pkitest.Cluster) (*operation.Block, func(wire.Phase, int) *wire.Vote) {
	clusterID, operator := cluster.Genesis.ClusterID, cluster.Companies[0].Operator
	request := operation.SignRequest(clusterID, operator.Signer, &wire.RequestBody{
		SignerChain: operator.Chain, SessionId: make([]byte, operation.SessionIDSize), DeadlineNs: cluster.Time.Add(time.Minute).UnixNano(), Transaction: []byte{0},
	})
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: 1, Parent: clusterID, Time: cluster.Time.UnixNano()}, []*operation.Request{request})
	return block, func(phase wire.Phase, member int) *wire.Vote {
		return membership.SignBallot(clusterID, member, cluster.Companies[member].ActiveKey.Signer, &wire.Ballot{Phase: phase, Sequence: 1, Digest: block.Digest[:]})
	}
}

func buildCertificate(phase wire.Phase, signVote func(wire.Phase, int) *wire.Vote) *wire.Certificate {
	certificate := &wire.Certificate{Ballot: signVote(phase, 0).Ballot}
	for member := range fuzzedMember {
		certificate.Signatures = append(certificate.Signatures, &wire.MemberSignature{Member: uint32(member), Signature: signVote(phase, member).Signature})
	}
	return certificate
}

// FuzzPeerMessages sends a sequence of frames from the primary to a voting replica. The other two
// members are bound and state that they have executed nothing, so the primary alone must not make
// the replica stop, commit, change its view or distrust its key.
func FuzzPeerMessages(fuzz *testing.F) {
	cluster, verifier := pkitest.NewCluster(pkitest.Options{}), signature.NewVerifier(1<<10)
	block, signVote := buildFirstBlock(cluster)
	prepare, commit := signVote(wire.Phase_PHASE_PREPARE, 0), buildCertificate(wire.Phase_PHASE_COMMIT, signVote)
	var allFrames []byte
	for _, message := range []*wire.PeerMessage{
		{Body: &wire.PeerMessage_BindingLapsed{BindingLapsed: true}},
		{Body: &wire.PeerMessage_Status{Status: &wire.Status{RequestedView: 1, ExecutedSequence: 1, EchoTimeNs: 1, HighestVoteOfReceiver: prepare, Checkpoints: []*wire.Checkpoint{{Sequence: 1, StateDigest: block.Digest[:]}}}}},
		{Body: &wire.PeerMessage_Proposal{Proposal: &wire.Proposal{Vote: prepare, Block: block.Encoded}}},
		{Body: &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: prepare, PrimarySignature: prepare.Signature}}},
		{Body: &wire.PeerMessage_Commit{Commit: signVote(wire.Phase_PHASE_COMMIT, 0)}},
		{Body: &wire.PeerMessage_ViewChange{ViewChange: &wire.ViewChange{Vote: signVote(wire.Phase_PHASE_VIEW_CHANGE, 0), Lock: commit}}},
		{Body: &wire.PeerMessage_NewView{NewView: &wire.NewView{ViewChanges: []*wire.Vote{prepare}, Tip: commit, PrimarySignature: prepare.Signature}}},
		{Body: &wire.PeerMessage_Equivocation{Equivocation: &wire.Equivocation{First: prepare, Second: prepare}}},
		{Body: &wire.PeerMessage_Forward{Forward: &wire.Forward{Requests: [][]byte{block.Requests[0].Encoded}}}},
		{Body: &wire.PeerMessage_Forward{Forward: &wire.Forward{Digests: [][]byte{block.Digest[:]}}}},
		{Body: &wire.PeerMessage_BodyRequest{BodyRequest: &wire.BodyRequest{Digests: [][]byte{block.Digest[:]}}}},
		{Body: &wire.PeerMessage_OwnRequest{OwnRequest: block.Requests[0].Encoded}},
		{Body: &wire.PeerMessage_BlockRequest{BlockRequest: &wire.BlockRequest{Sequence: 1, Digest: block.Digest[:], AncestorCount: 1}}},
		{Body: &wire.PeerMessage_MissingBodies{MissingBodies: &wire.MissingBodies{Block: &wire.BlockReference{Sequence: 1}}}},
		{Body: &wire.PeerMessage_BlockResponse{BlockResponse: block.Encoded}},
		{Body: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{FirstSequence: 1, LastSequence: 1}}},
		{Body: &wire.PeerMessage_LogResponse{LogResponse: &wire.LogResponse{Blocks: [][]byte{block.Encoded}, Commit: commit}}},
		{Body: &wire.PeerMessage_ExecutedQuery{ExecutedQuery: 1}},
		{Body: &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: &wire.BlockReference{Sequence: 1, Digest: block.Digest[:]}}},
		{Body: &wire.PeerMessage_SnapshotRequest{SnapshotRequest: &wire.SnapshotRequest{Sequence: 1, Part: 1}}},
		{Body: &wire.PeerMessage_SnapshotResponse{SnapshotResponse: &wire.SnapshotResponse{Sequence: 1, Data: block.Encoded}}},
	} {
		frame := protowire.AppendBytes(nil, wire.Encode(message))
		fuzz.Add(frame)
		allFrames = append(allFrames, frame...)
	}
	fuzz.Add(allFrames)
	var bindings []node.PeerBound
	for member, company := range cluster.Companies[:fuzzedMember] {
		channel, signing := company.Issue(pki.RoleReplicaChannel, "", cluster.Time), company.Issue(pki.RoleReplicaSigning, "", cluster.Time)
		bindings = append(bindings, node.PeerBound{Member: member, IsNewConnection: true, Binding: &membership.Binding{Member: member, Channel: channel.Identity, Signing: signing.Identity, NotAfter: channel.Identity.NotAfter}})
	}

	fuzz.Fuzz(func(t *testing.T, input []byte) {
		replica, err := openNode(cluster, verifier, nil)
		require.NoError(t, err)
		defer replica.Close()
		now := cluster.Time
		deliverFrame := func(member int, frame []byte) {
			message, err := wire.DecodePeerMessage(frame)
			if err != nil {
				return
			}
			if event, err := replica.DecodeMessage(member, message); err == nil {
				replica.HandleEvent(now, event)
			}
			now = now.Add(20 * time.Millisecond)
			applyEffects(t, replica, now)
		}
		for _, bound := range bindings {
			replica.HandleEvent(now, bound)
			deliverFrame(bound.Member, wire.Encode(&wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{}}}))
		}
		for _, frame := range splitFrames(input) {
			deliverFrame(0, frame)
		}
		status := replica.GetStatus(now)
		require.True(t, status.IsVoting && !status.IsFetchingSnapshot)
		require.Zero(t, status.CommittedSequence)
		require.Zero(t, status.View)
	})
}

// FuzzOpen replays arbitrary WAL records. Open must return an error or a node whose own records can
// be replayed after them.
func FuzzOpen(fuzz *testing.F) {
	cluster, verifier := pkitest.NewCluster(pkitest.Options{}), signature.NewVerifier(1<<10)
	block, signVote := buildFirstBlock(cluster)
	var valid []byte
	for _, record := range []*wire.Record{
		{StartsSegment: true, Body: &wire.Record_ReplicaState{ReplicaState: &wire.ReplicaState{}}},
		{Body: &wire.Record_Block{Block: block.Encoded}},
		{Body: &wire.Record_VotingState{VotingState: &wire.VotingState{Anchor: &wire.BlockReference{Sequence: 1, Digest: block.Digest[:]}, HasPreparedAnchor: true, HighestSequence: 1}}},
		{Body: &wire.Record_Lock{Lock: buildCertificate(wire.Phase_PHASE_PREPARE, signVote)}},
		{Body: &wire.Record_Commit{Commit: buildCertificate(wire.Phase_PHASE_COMMIT, signVote)}},
	} {
		valid = protowire.AppendBytes(valid, wire.Encode(record))
		fuzz.Add(slices.Clone(valid))
	}
	fuzz.Fuzz(func(t *testing.T, input []byte) {
		var records []*wire.Record
		for index, frame := range splitFrames(input) {
			record := &wire.Record{}
			if record.UnmarshalVT(frame) != nil {
				return
			}
			record.Index = uint64(index + 1)
			records = append(records, record)
		}
		replica, err := openNode(cluster, verifier, records)
		if err != nil {
			return
		}
		defer replica.Close()
		reopened, err := openNode(cluster, verifier, append(records, applyEffects(t, replica, cluster.Time)...))
		require.NoError(t, err)
		defer reopened.Close()
		require.Equal(t, replica.GetStatus(cluster.Time).ExecutedDigest, reopened.GetStatus(cluster.Time).ExecutedDigest)
	})
}
