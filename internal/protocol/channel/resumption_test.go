package channel

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func deriveTestKey(t testing.TB, clusterID wire.Digest, enrollment pkitest.Key) *ResumptionKey {
	key, err := DeriveResumptionKey(clusterID, enrollment.PrivateKey)
	require.NoError(t, err)
	return key
}

func TestTokenResumesOnlyItsOwnSessionAtItsOwnReplica(t *testing.T) {
	clusterID, members, company := testCluster.Genesis.ClusterID, testCluster.Genesis.Epoch.MemberList, testCluster.Companies[2]
	first, second := firstConnection, secondConnection
	hostKey, enrollment := generateHostKey(), company.Issue(pki.RoleReplicaEnrollment, "", time.Now())
	opening := &wire.OpenSession{Chain: company.Operator.Chain, Signature: EndorseHostKey(clusterID, company.Operator.Credential, hostKey.GetPublicKey()), Host: first.SignConnection(clusterID, hostKey)}
	identity, err := first.VerifySession(clusterID, members, nil, opening, time.Now())
	require.NoError(t, err)
	token := deriveTestKey(t, clusterID, enrollment).IssueToken(members, opening.Chain, opening.Host.PublicKey, identity)
	laterMembers, err := members.BuildNextList(members.Members)
	require.NoError(t, err)

	type attempt struct {
		message *wire.OpenSession
		key     *ResumptionKey
		members *membership.MemberList
		now     time.Time
	}
	resumeSession := func(change func(*attempt)) *membership.Identity {
		message := &wire.OpenSession{Chain: opening.Chain, Host: second.SignConnection(clusterID, hostKey), ResumptionToken: bytes.Clone(token)}
		a := attempt{message: message, key: deriveTestKey(t, clusterID, enrollment), members: members, now: time.Now()}
		change(&a)
		return second.ResumeSession(a.key, a.members, nil, a.message, a.now)
	}
	resumed := resumeSession(func(*attempt) {})
	require.NotNil(t, resumed)
	require.Equal(t, members.EncodeIdentity(identity), members.EncodeIdentity(resumed))
	require.Equal(t, identity.PublicKey, resumed.PublicKey)
	for name, change := range map[string]func(*attempt){
		"no message":          func(a *attempt) { a.message = nil },
		"no host proof":       func(a *attempt) { a.message.Host = nil },
		"recorded host proof": func(a *attempt) { a.message.Host = opening.Host },
		"another host":        func(a *attempt) { a.message.Host = second.SignConnection(clusterID, generateHostKey()) },
		"another chain":       func(a *attempt) { a.message.Chain = testCluster.Companies[1].Operator.Chain },
		"altered identity":    func(a *attempt) { a.message.ResumptionToken[len(token)-1] ^= 1 },
		"truncated":           func(a *attempt) { a.message.ResumptionToken = token[:31] },
		"another replica":     func(a *attempt) { a.key = deriveTestKey(t, clusterID, company.ActiveKey) },
		"another cluster":     func(a *attempt) { a.key = deriveTestKey(t, wire.Digest{1}, enrollment) },
		"another member list": func(a *attempt) { a.members = laterMembers },
		"expired":             func(a *attempt) { a.now = identity.NotAfter.Add(time.Second) },
	} {
		require.Nil(t, resumeSession(change), name)
	}
}

// BenchmarkOpenSession measures a replica that has not seen the session since its start.
func BenchmarkOpenSession(b *testing.B) {
	clusterID, members, company := testCluster.Genesis.ClusterID, testCluster.Genesis.Epoch.MemberList, testCluster.Companies[2]
	conn, key := firstConnection, deriveTestKey(b, clusterID, company.ActiveKey)
	hostKey, chains, verifier := generateHostKey(), members.NewChainCache(1), signature.NewVerifier(4)
	messages := make([]*wire.OpenSession, 64)
	for index := range messages {
		workload := company.Issue(pki.RoleWorkload, "web", time.Now())
		messages[index] = &wire.OpenSession{Chain: workload.Chain, Signature: EndorseHostKey(clusterID, workload.Credential, hostKey.GetPublicKey()), Host: conn.SignConnection(clusterID, hostKey)}
		identity, err := conn.VerifySession(clusterID, chains, verifier, messages[index], time.Now())
		require.NoError(b, err)
		messages[index].ResumptionToken = key.IssueToken(members, messages[index].Chain, messages[index].Host.PublicKey,
			identity)
	}
	b.Run("verify", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			_, err := conn.VerifySession(clusterID, chains, verifier, messages[index%len(messages)], time.Now())
			require.NoError(b, err)
		}
	})
	b.Run("resume", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			require.NotNil(b, conn.ResumeSession(key, members, verifier, messages[index%len(messages)], time.Now()))
		}
	})
}

// BenchmarkSessionMemory reports what a replica retains for a session that it has verified in full, and
// the size of the token that the client keeps for each replica.
func BenchmarkSessionMemory(b *testing.B) {
	clusterID, members, company := testCluster.Genesis.ClusterID, testCluster.Genesis.Epoch.MemberList, testCluster.Companies[2]
	conn, hostKey := firstConnection, generateHostKey()
	key, host := deriveTestKey(b, clusterID, company.ActiveKey), conn.SignConnection(clusterID, hostKey)
	chains, verifier, sessions := members.NewChainCache(1<<20), signature.NewVerifier(1<<20), map[uint32]*membership.Identity{}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	tokenBytes := 0
	for b.Loop() {
		workload := company.Issue(pki.RoleWorkload, "session-12345", time.Now())
		message := &wire.OpenSession{Chain: workload.Chain, Signature: EndorseHostKey(clusterID, workload.Credential, hostKey.GetPublicKey()), Host: host}
		identity, err := conn.VerifySession(clusterID, chains, verifier, message, time.Now())
		require.NoError(b, err)
		sessions[uint32(len(sessions))], tokenBytes = identity,
			len(key.IssueToken(members, message.Chain, message.Host.PublicKey, identity))
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/float64(b.N), "bytes/session")
	b.ReportMetric(float64(tokenBytes), "bytes/token")
	runtime.KeepAlive([]any{chains, verifier, sessions})
}
