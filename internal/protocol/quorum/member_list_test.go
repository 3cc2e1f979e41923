package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func encodeRemoval(company string) []byte {
	return wire.Encode(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: company}})
}

func removeMember(t *testing.T, members *membership.MemberList, company string, sequence uint64) *membership.MemberList {
	next, err := members.ApplyStep(&wire.MemberListStep{Sequence: sequence, Change: encodeRemoval(company)})
	require.NoError(t, err)
	return next
}

func TestR7StepNeedsApprovalsOfQuorum(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 6})
	clusterID, genesisList, change := cluster.Genesis.ClusterID, cluster.Genesis.Epoch.MemberList, encodeRemoval("org5")
	known := removeMember(t, genesisList, "org6", 1)
	signAs := func(member int) *wire.SignedApproval {
		return known.SignApproval(clusterID, change, cluster.Companies[member].Operator.Credential)
	}
	verifyWith := func(last ...*wire.SignedApproval) error {
		_, err := known.VerifyStep(clusterID, &wire.MemberListStep{Sequence: 2, Change: change, Approvals: append(last, signAs(0), signAs(1), signAs(2))})
		return err
	}
	require.NoError(t, verifyWith(signAs(3)))
	require.ErrorIs(t, verifyWith(), membership.ErrTooFewSignatures)
	require.ErrorIs(t, verifyWith(known.SignApproval(clusterID, change, cluster.Companies[0].Issue(pki.RoleOperator, "second", cluster.Time).Credential)), membership.ErrDuplicateMember)
	operator := cluster.Companies[3].Operator.Credential
	for name, approval := range map[string]*wire.SignedApproval{
		"absent":          nil,
		"removed company": signAs(5),
		"workload":        known.SignApproval(clusterID, change, cluster.Companies[3].Issue(pki.RoleWorkload, "billing", cluster.Time).Credential),
		"other change":    known.SignApproval(clusterID, encodeRemoval("org1"), operator),
		"other list":      genesisList.SignApproval(clusterID, change, operator),
		"other cluster":   known.SignApproval(wire.Digest{1}, change, operator),
	} {
		require.ErrorIs(t, verifyWith(approval), membership.ErrInvalidApproval, name)
	}
	_, err := known.VerifyStep(clusterID, &wire.MemberListStep{PromotedMember: 5})
	require.ErrorIs(t, err, membership.ErrInvalidChange)
}

func TestR7ListNeedsWordOfMoreThanFaultCountVoters(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 8})
	known := removeMember(t, cluster.Genesis.Epoch.MemberList, "org8", 1)
	next, fork := removeMember(t, known, "org7", 2), removeMember(t, known, "org7", 3)
	last, unrelated := removeMember(t, next, "org6", 4), removeMember(t, removeMember(t, cluster.Genesis.Epoch.MemberList, "org1", 1), "org2", 2)
	chooseAt := func(now time.Time, lists ...*membership.MemberList) wire.Digest {
		var statements []quorum.MemberListStatement
		for _, list := range lists {
			statements = append(statements, quorum.MemberListStatement{Members: list, NotAfter: cluster.Time})
		}
		return quorum.ChooseMemberList(known, statements, now).Digest
	}
	require.Equal(t, known.Digest, chooseAt(cluster.Time, next, next))
	require.Equal(t, known.Digest, chooseAt(cluster.Time, next, next, fork))
	require.Equal(t, known.Digest, chooseAt(cluster.Time, unrelated, unrelated, unrelated))
	require.Equal(t, known.Digest, chooseAt(cluster.Time, next, next, nil, nil, nil, nil, nil, next), "a removed member counts")
	require.Equal(t, known.Digest, chooseAt(cluster.Time.Add(time.Second), next, next, next), "lapsed bindings count")
	require.Equal(t, next.Digest, chooseAt(cluster.Time, last, last, next))
	require.Equal(t, last.Digest, chooseAt(cluster.Time, next, last, last, last))
}

// A list of six may have grown to seven, which tolerates two liars. An expulsion leaves f as it is.
func TestR7LiarsOfLargerListSelectNoForgedList(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 7})
	choose := func(known *membership.MemberList, lists ...*membership.MemberList) wire.Digest {
		var statements []quorum.MemberListStatement
		for _, list := range lists {
			statements = append(statements, quorum.MemberListStatement{Members: list, NotAfter: cluster.Time})
		}
		return quorum.ChooseMemberList(known, statements, cluster.Time).Digest
	}
	seven := cluster.Genesis.Epoch.MemberList
	expulsion := wire.Encode(&wire.ClusterChange{Kind: &wire.ClusterChange_ExpelMember{ExpelMember: "org7"}})
	expelled, err := seven.ApplyStep(&wire.MemberListStep{Sequence: 1, Change: expulsion})
	require.NoError(t, err)
	for _, six := range []*membership.MemberList{removeMember(t, seven, "org7", 1), expelled} {
		next, forged := removeMember(t, six, "org6", 2), removeMember(t, six, "org6", 3)
		require.Equal(t, six.Digest, choose(six, forged, forged))
		require.Equal(t, next.Digest, choose(six, next, next, next))
	}
}
