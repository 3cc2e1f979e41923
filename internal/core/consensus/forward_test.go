package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const largeRequestBytes = 100 << 10

func (f *fixture) sendBodyRequest(member int, digests ...wire.Digest) {
	message := &wire.PeerMessage{Body: &wire.PeerMessage_BodyRequest{}}
	f.core.HandleMessage(member, consensus.Message{PeerMessage: message, RequestDigests: digests})
}

func (f *fixture) sendForward(member int, requests []*operation.Request, digests ...wire.Digest) {
	message := &wire.PeerMessage{Body: &wire.PeerMessage_Forward{}}
	f.core.HandleMessage(member, consensus.Message{PeerMessage: message, Requests: requests, RequestDigests: digests})
}

// countForwards returns the numbers of forwarded digests and bodies.
func (f *fixture) countForwards() (counts [2]int) {
	for _, envelope := range f.outbox.Messages {
		counts[0] += len(envelope.Message.GetForward().GetDigests())
		counts[1] += len(envelope.Message.GetForward().GetRequests())
	}
	return counts
}

func TestV5OnlyThePrimaryGetsOneBodyPerForwardedDigest(t *testing.T) {
	f := newFixtureWithTip(t)
	request := f.buildRequest(largeRequestBytes)
	require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, request))
	f.sendBodyRequest(0, request.Digest)
	f.advanceClock(30 * time.Millisecond)
	f.sendBodyRequest(0, request.Digest)
	require.Equal(t, [2]int{1, 0}, f.countForwards(), "the gateway's copy may still arrive")
	f.advanceClock(20 * time.Millisecond)
	f.sendBodyRequest(1, request.Digest)
	require.Equal(t, [2]int{2, 0}, f.countForwards())
	f.sendBodyRequest(0, request.Digest, request.Digest, wire.Digest{1})
	f.sendBodyRequest(0, request.Digest)
	require.Equal(t, [2]int{2, 1}, f.countForwards())
}

func TestV5PrimaryThatKeepsRequestingBodiesIsSuspected(t *testing.T) {
	for requestCount, maxDelay := range map[int]time.Duration{1: 600 * time.Millisecond, 30: 3500 * time.Millisecond} {
		f := newFixtureWithTip(t)
		var digests []wire.Digest
		for range requestCount {
			request := f.buildRequest(3 * largeRequestBytes)
			require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, request))
			digests = append(digests, request.Digest)
		}
		f.runPrimary(maxDelay, 30*time.Millisecond, func() []*operation.Request {
			f.sendBodyRequest(0, digests...)
			return nil
		})
		require.Positive(t, f.countForwards()[1])
		f.requireNotice(consensus.NoticePrimarySuspected, "V5", "keeps forwarded requests waiting")
	}
}

func TestV5PrimaryRequestsOnlyMissingBodiesAndAcceptsThemAfterLaterDigests(t *testing.T) {
	f := newFixtureWithTip(t)
	f.becomePrimary()
	missing, queued := f.buildRequest(largeRequestBytes), f.buildRequest(3*largeRequestBytes)
	require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, queued))
	f.sendForward(1, nil, missing.Digest, queued.Digest)
	sent := f.findSentMessage(func(message *wire.PeerMessage) bool { return message.GetBodyRequest() != nil })
	require.Equal(t, [][]byte{missing.Digest[:]}, sent.GetBodyRequest().GetDigests())
	f.sendForward(1, []*operation.Request{missing})
	require.Equal(t, 2, f.core.GetQueuedRequestCount())
	f.sendForward(1, []*operation.Request{f.buildRequest(2 * largeRequestBytes)})
	require.Equal(t, 2, f.core.GetQueuedRequestCount(), "no correct backup forwards that much")
}

func TestV5ProposalsThatExtendNoBlockDelaySuspicionOnce(t *testing.T) {
	f := newFixtureWithTip(t)
	request, orphan := f.buildRequest(1), f.parent
	for range 50 {
		orphan = f.buildBlock(orphan)
	}
	require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, request))
	f.runPrimary(180*time.Millisecond, 20*time.Millisecond, func() []*operation.Request {
		orphan = f.buildBlock(orphan, request)
		f.sendProposal(0, orphan)
		return nil
	})
	f.requireNotice(consensus.NoticePrimarySuspected, "V5", "keeps forwarded requests waiting")
}
