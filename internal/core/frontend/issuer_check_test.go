package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const reasonNotAdmitted = wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED

func (c *testClient) sendIssuerCheck(chain *wire.CertificateChain, clusterID wire.Digest) {
	c.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_IssuerCheck{IssuerCheck: &wire.IssuerCheck{Chain: chain, ClusterId: clusterID[:]}}})
}

func TestR10IssuerCheckNeedsNoSessionAndFollowsRevocation(t *testing.T) {
	f := newFixture(t)
	company, clusterID, client := f.Companies[0], f.Genesis.ClusterID, f.acceptClient()
	issuer := company.Issue(pki.RoleIssuer, "", f.now)
	for range maxFailedAuthentications + 1 {
		client.sendIssuerCheck(issuer.Chain, clusterID)
		require.Equal(t, f.Genesis.Epoch.Digest[:], client.receiveReply().GetIssuerAdmission())
	}
	require.Equal(t, 1, client.bindingCount)
	client.sendMessage(wrapFrame(client.buildFrame(buildGet())))
	client.requireRefusal(reasonSessionEnded)
	client.sendIssuerCheck(issuer.Chain, wire.Digest{1})
	client.requireRefusal(reasonInvalid)
	client.sendIssuerCheck(company.Operator.Chain, clusterID)
	client.requireRefusal(reasonNotAdmitted)

	fingerprint := pki.ComputeFingerprint(company.Issuer.Certificate)
	f.applyOperation(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprint[:]}}}})
	for range maxFailedAuthentications - 1 {
		require.False(t, client.isClosed)
		client.sendIssuerCheck(issuer.Chain, clusterID)
		client.requireRefusal(reasonNotAdmitted)
	}
	require.True(t, client.isClosed)
}

func TestR10IssuerCheckGetsMemberListOnceAndOnlyForValidChain(t *testing.T) {
	f := newFixture(t)
	company, clusterID, client := f.Companies[0], f.Genesis.ClusterID, f.acceptClient()
	f.node.serving.MemberListSteps, f.node.serving.ActiveKey = []*wire.MemberListStep{{}}, nil
	client.sendIssuerCheck(nil, clusterID)
	client.requireRefusal(reasonNotAdmitted)

	issuer := company.Issue(pki.RoleIssuer, "", f.now)
	client.sendIssuerCheck(issuer.Chain, clusterID)
	require.Len(t, client.receiveReply().GetMemberListUpdate().GetSteps(), 1)
	client.requireRefusal(reasonNotServing)
	client.sendIssuerCheck(issuer.Chain, clusterID)
	client.requireRefusal(reasonNotServing)
	require.Equal(t, reasonNone, client.openSession(1, company.Operator))
	require.Empty(t, client.messages)
}

func TestR10IssuerChecksOfHostAreNotDelayedByFloodOfItsCompany(t *testing.T) {
	f := newFixture(t)
	issuer, host := f.Companies[0].Issue(pki.RoleIssuer, "", f.now), f.connectClient(f.issueWorkload(0, "agent"))
	f.countDeliveredMessages(buildPing, maxQueuedFrames)
	for range 100 {
		host.sendIssuerCheck(issuer.Chain, f.Genesis.ClusterID)
	}
	require.Zero(t, host.connection.GetReadDelay(f.now))

	for range 1000 {
		host.sendIssuerCheck(issuer.Chain, f.Genesis.ClusterID)
	}
	require.Positive(t, host.connection.GetReadDelay(f.now), "expected a flood of checks to be paced")
}
