package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	escrowName          = "org1/default/settlement"
	escrowValue         = "escrowed value"
	escrowApprovalCount = 4
)

// escrowScript runs the issuers' escrow.Holder, and the operators, as hosts of a simulation of seven companies.
type escrowScript struct {
	*Simulation
	t          *testing.T
	keyRandom  *rand.ChaCha8
	secret     escrow.Secret
	requestKey *envelope.PrivateWrappingKey
	issuers    []*client
	// sentShareCount counts the shares that correct issuers have sent, whether or not the log has accepted them.
	sentShareCount int
}

// startEscrow saves a secret, and starts the issuers of all members but the liars.
func startEscrow(t *testing.T, options Options, delay time.Duration) *escrowScript {
	e := &escrowScript{Simulation: New(options), t: t, keyRandom: rand.NewChaCha8([32]byte{byte(options.Seed)})}
	header := &wire.EscrowHeader{
		OriginClusterId: e.genesis.ClusterID[:], Name: escrowName, Version: 1, Threshold: 4,
		Policy: &wire.EscrowPolicy{ApprovalCount: escrowApprovalCount, DelayNs: int64(delay)},
	}
	for member, owner := range e.companies {
		holder := &wire.EscrowHolder{Company: owner.Name, PublicKey: owner.IssuerWrappingKey.GetPublicKey()}
		header.Holders = append(header.Holders, holder)
		key := owner.IssueFor(pki.RoleIssuer, "", e.GetTime(), pkitest.LongLifetime)
		e.issuers = append(e.issuers, e.newClient(fmt.Sprint("issuer", member), key))
	}
	version, err := escrow.EncryptValue(e.keyRandom, header, []byte(escrowValue))
	require.NoError(t, err)
	e.secret.Record = &wire.EscrowSecret{Header: version.Header}
	e.secret.Header, err = escrow.DecodeHeader(version.Header)
	require.NoError(t, err)
	e.requestKey, err = envelope.NewPrivateWrappingKey(e.keyRandom)
	require.NoError(t, err)
	create := &wire.EscrowOperation{Kind: &wire.EscrowOperation_Create{Create: version}}
	e.requireWrite(wire.Code_CODE_OK, e.companies[0].operator, create)
	for member, owner := range e.companies {
		if !slices.Contains(options.Liars, member) {
			keys := envelope.PrivateWrappingKeys{owner.IssuerWrappingKey}
			e.pollChanges(e.issuers[member], &escrow.Holder{Company: owner.Name, ClusterID: e.genesis.ClusterID, Keys: keys})
		}
	}
	return e
}

func (e *escrowScript) sendWrite(sender *client, step *wire.EscrowOperation) *Write {
	transaction := &wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Escrow{Escrow: step}}}}
	write := e.startWrite(sender, transaction, nil, longDeadline)
	write.onRecorded = func(*wire.Result) {} // The script checks the results.
	return write
}

func (e *escrowScript) requireWrite(expected wire.Code, sender *client, step *wire.EscrowOperation) {
	e.t.Helper()
	waitForCode(e.t, e.Simulation, e.sendWrite(sender, step), expected)
}

func (e *escrowScript) sendRead(sender *client, query *wire.Query) *Read {
	read := e.startRead(sender, query)
	read.isUnmodeled = true
	return read
}

// pollChanges repeats the steps of an issuer's loop for ever.
func (e *escrowScript) pollChanges(sender *client, holder *escrow.Holder) {
	read, members := e.sendRead(sender, holder.BuildQuery()), e.genesis.Epoch.MemberList
	pollAfter := func(delay time.Duration) { e.scheduleAfter(delay, func() { e.pollChanges(sender, holder) }) }
	read.onDone = func() {
		require.NoError(e.t, holder.ApplyPage(read.Result.Escrow))
		writes, err := holder.ListWrites(members, e.GetTime())
		require.NoError(e.t, err)
		remainingCount := len(writes)
		if remainingCount == 0 {
			pollAfter(holder.Summarize(members, e.GetTime()).PollInterval)
		}
		for _, write := range writes {
			if write.GetShare() != nil {
				e.sentShareCount++
			}
			e.scheduleAfter(0, func() {
				e.sendWrite(sender, write).onDone = func() {
					if remainingCount--; remainingCount == 0 {
						pollAfter(0)
					}
				}
			})
		}
	}
}

func (e *escrowScript) fileRequest(member int) escrow.Body {
	requester := e.companies[member].Operator
	request, step, err := escrow.BuildRequest(e.keyRandom, e.secret, escrow.Terms{
		ClusterID: e.genesis.ClusterID, Action: wire.EscrowAction_ESCROW_ACTION_RELEASE, Requester: requester.Identity.ID,
		Reason: "test", ExpiresAt: e.GetTime().Add(time.Hour), PublicKey: e.requestKey.GetPublicKey(),
	}, requester.Credential)
	require.NoError(e.t, err)
	e.requireWrite(wire.Code_CODE_OK, e.companies[member].operator, step)
	return request.Body
}

func (e *escrowScript) buildApproval(body escrow.Body, member int) *wire.EscrowOperation {
	id, approval := body.GetID(), body.SignApproval(e.companies[member].Operator.Credential, e.GetTime())
	return &wire.EscrowOperation{RequestId: id[:], Kind: &wire.EscrowOperation_Approve{Approve: approval}}
}

func (e *escrowScript) approveRequest(body escrow.Body, members ...int) {
	for _, member := range members {
		e.requireWrite(wire.Code_CODE_OK, e.companies[member].operator, e.buildApproval(body, member))
	}
}

// waitForValue reads the request until its shares yield a value, which must be the right one.
func (e *escrowScript) waitForValue(body escrow.Body) {
	id, deadline := body.GetID(), e.GetTime().Add(stepTimeout)
	query := &wire.EscrowQuery{Selector: &wire.EscrowQuery_RequestId{RequestId: id[:]}}
	for e.GetTime().Before(deadline) {
		read := e.sendRead(e.companies[0].operator, &wire.Query{Kind: &wire.Query_Escrow{Escrow: query}})
		waitUntil(e.t, e.Simulation, func() bool { return read.Result != nil })
		request, err := escrow.DecodeRequest(read.Result.Escrow.Requests[0])
		require.NoError(e.t, err)
		value, err := request.RecoverValue(e.requestKey, read.Result.Escrow.Ciphertext)
		if err == nil {
			require.Equal(e.t, escrowValue, string(value))
			return
		}
		require.ErrorIs(e.t, err, escrow.ErrTooFewShares)
		require.NoError(e.t, e.RunFor(50*time.Millisecond))
	}
	require.FailNow(e.t, "the approved request has released no value")
}

// sendByzantineWrites has each liar's issuer ask for a decision and send a wrong share.
func (e *escrowScript) sendByzantineWrites(expectedShareCode wire.Code, body escrow.Body) {
	id := body.GetID()
	for _, liar := range e.options.Liars {
		decide := &wire.EscrowOperation{RequestId: id[:], Kind: &wire.EscrowOperation_Decide{Decide: true}}
		e.requireWrite(wire.Code_CODE_OK, e.issuers[liar], decide)
		share := &wire.EscrowOperation_Share{Share: slices.Repeat([]byte{1}, envelope.WrapSize)}
		e.requireWrite(expectedShareCode, e.issuers[liar], &wire.EscrowOperation{RequestId: id[:], Kind: share})
	}
}

func TestEscrowWithByzantineReplicasAndIssuers(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := DefaultOptions(7)
			options.Seed, options.Liars = seed, []int{1, 2 + int(seed)}
			options.Lies = Lies{
				Equivocates: true, LiesInStatus: true, LiesInViewChange: true, LiesInCatchUp: true, LiesToClients: true,
				VariationProbability: 0.1, ReplayProbability: 0.02,
			}
			delay := time.Duration(seed%2) * 2 * time.Second
			e := startEscrow(t, options, delay)
			correct := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6}, func(member int) bool {
				return slices.Contains(options.Liars, member)
			})
			own, approved := e.fileRequest(options.Liars[0]), e.fileRequest(0)
			e.approveRequest(own, options.Liars[0], options.Liars[1], correct[0])
			e.approveRequest(approved, correct[:escrowApprovalCount-1]...)
			id := approved.GetID()
			for _, liar := range options.Liars {
				refusal := &wire.EscrowOperation{RequestId: id[:], Kind: &wire.EscrowOperation_Refuse{Refuse: true}}
				e.requireWrite(wire.Code_CODE_OK, e.companies[liar].operator, refusal)
			}
			rotateKeys(t, e.Simulation, correct[1:3]...)
			require.NoError(t, e.RunFor(delay+time.Second))
			e.sendByzantineWrites(wire.Code_CODE_CONFLICT, own)
			e.sendByzantineWrites(wire.Code_CODE_CONFLICT, approved)
			require.Zero(t, e.sentShareCount)

			approvalTime := e.GetTime()
			e.approveRequest(approved, correct[escrowApprovalCount-1])
			if delay == 0 {
				e.sendByzantineWrites(wire.Code_CODE_OK, approved)
			}
			waitUntil(t, e.Simulation, func() bool { return e.sentShareCount > 0 })
			require.GreaterOrEqual(t, e.GetTime().Sub(approvalTime), delay)
			e.waitForValue(approved)
			e.sendByzantineWrites(wire.Code_CODE_CONFLICT, own)
		})
	}
}

func startEscrowOnFourSites(t *testing.T, hostSite int) *escrowScript {
	options := DefaultOptions(7)
	options.Sites, options.Limits = BuildConsortiumSites(hostSite), node.DefaultLimits()
	options.MaxClockSkew = 30 * time.Second
	return startEscrow(t, options, 0)
}

// The time runs from the sending of the last approval until the requester has the value. All hosts are at one site.
func TestEscrowReleaseFollowsApprovalWithinOneSecondOnFourSites(t *testing.T) {
	for hostSite := range 4 {
		e := startEscrowOnFourSites(t, hostSite)
		for round := range 3 {
			body := e.fileRequest(0)
			e.approveRequest(body, 1, 2, 3)
			require.NoError(t, e.RunFor(time.Second+time.Duration(round)*70*time.Millisecond))
			approvalTime := e.GetTime()
			e.approveRequest(body, 4)
			e.waitForValue(body)
			latency := e.GetTime().Sub(approvalTime)
			t.Logf("host_site=%d latency=%s", hostSite, latency)
			require.Less(t, latency, time.Second)
		}
	}
}

// The approvals are sent together as soon as the request is saved. The hosts are at the most remote site, and the
// rounds start at different phases of the issuers' polls.
func TestEscrowReleaseFollowsImmediateApprovalsWithinOneSecondOnFourSites(t *testing.T) {
	e := startEscrowOnFourSites(t, 3)
	first := e.fileRequest(0)
	e.approveRequest(first, 1, 2, 3, 4) // Opens the approvers' sessions.
	e.waitForValue(first)
	for round := range 8 {
		require.NoError(t, e.RunFor(time.Duration(round)*130*time.Millisecond))
		body := e.fileRequest(0)
		approvalTime := e.GetTime()
		for member := 1; member <= escrowApprovalCount; member++ {
			e.sendWrite(e.companies[member].operator, e.buildApproval(body, member))
		}
		e.waitForValue(body)
		latency := e.GetTime().Sub(approvalTime)
		t.Logf("round=%d latency=%s", round, latency)
		require.Less(t, latency, time.Second)
	}
}
