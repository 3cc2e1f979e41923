package state

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildPolicy(approvalCount uint32, delay time.Duration) *wire.EscrowPolicy {
	return &wire.EscrowPolicy{ApprovalCount: approvalCount, DelayNs: int64(delay)}
}

func TestE3ReleaseNeedsDistinctCompaniesAndIsAudited(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(3, 0))
	f.runIssuers()
	require.Equal(t, slices.Repeat([]wire.EscrowReport{escrow.ConvertToReport(true)}, 7), f.readSecret().Record.Reports)
	var entries []string
	f.observeBlock = func(_ *operation.Block, execution *Execution, _ *mvcc.Snapshot) {
		for _, batch := range execution.AuditBatches {
			for _, encoded := range batch.Run.Entries {
				entry := &wire.AuditEntry{}
				require.NoError(t, entry.UnmarshalVT(encoded))
				if batch.Company == "org7" {
					entries = append(entries, fmt.Sprint(entry.Actor, " ", entry.Action, " ", entry.Target, " ", entry.Detail))
				}
			}
		}
	}
	body := f.fileRequest(actionRelease)
	f.approveRequest(body, 1, 1, 2)
	f.requireVote(wire.Code_CODE_OK, f.issueKey(2, pki.RoleOperator, "second"), body)
	f.requireVote(wire.Code_CODE_DENIED, f.issueKey(3, pki.RoleWorkload, "app"), body)
	f.requireVote(wire.Code_CODE_DENIED, f.issueKey(3, pki.RoleIssuer, ""), body)
	f.requireNoShare(body)

	f.approveRequest(body, 3)
	f.requireShare(wire.Code_CODE_OK, 0, body) // Two Byzantine issuers send wrong shares, and a third is down.
	f.requireShare(wire.Code_CODE_OK, 1, body)
	f.requireReleased(escrowValue, body, 3, 4, 5, 6)
	require.Equal(t, []string{"org1"}, f.readSecret().Record.ReleasedTo)

	const admin = "spiffe://org%d.example/heptad/operator/admin"
	subject := fmt.Sprintf("%s id=%s", escrowName, body.GetID())
	require.Equal(t, []string{
		fmt.Sprintf(admin+" escrow_request %s action=release expires=2025-01-01T01:00:00Z reason=an outage", 1, subject),
		fmt.Sprintf(admin+" escrow_approve %s", 2, subject), fmt.Sprintf(admin+" escrow_approve %s", 3, subject),
		fmt.Sprintf(admin+" escrow_approve %s", 4, subject),
		fmt.Sprintf(admin+" escrow_release %s requester="+admin+" approvers=org2,org3,org4", 4, subject, 1),
		"spiffe://org1.example/heptad/issuer escrow_share " + subject,
	}, entries[:6])
}

func TestE3DelayRunsFromLastRequiredApproval(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, time.Minute))
	body := f.fileRequest(actionRelease)
	f.approveRequest(body, 1)
	f.advanceTime(2 * time.Minute)
	f.approveRequest(body, 2)
	f.advanceTime(time.Minute - time.Second)
	decide := &wire.EscrowOperation{Kind: &wire.EscrowOperation_Decide{Decide: true}}
	f.requireStep(wire.Code_CODE_OK, f.issueKey(6, pki.RoleIssuer, ""), body, decide)
	f.requireNoShare(body)

	f.requireRefusal(wire.Code_CODE_OK, 2, body)
	f.requireVote(wire.Code_CODE_CONFLICT, f.Companies[2].Operator, body)
	backdated := body.SignApproval(f.Companies[3].Operator.Credential, f.now.Add(-time.Hour))
	f.requireStep(wire.Code_CODE_OK, f.Companies[3].Operator, body,
		&wire.EscrowOperation{Kind: &wire.EscrowOperation_Approve{Approve: backdated}})
	f.advanceTime(time.Minute - time.Second)
	f.requireNoShare(body)
	f.advanceTime(time.Second)
	f.requireReleased(escrowValue, body)
}

func TestE3RefusalIsNoVeto(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(5, 0))
	approved, refused := f.fileRequest(actionRelease), f.fileRequest(actionRelease)
	for _, member := range []int{5, 6} {
		f.requireRefusal(wire.Code_CODE_OK, member, approved)
		f.requireRefusal(wire.Code_CODE_OK, member, refused)
	}
	f.approveRequest(approved, 0, 1, 2, 3, 4)
	f.requireRefusal(wire.Code_CODE_CONFLICT, 4, approved)
	f.requireReleased(escrowValue, approved)

	f.requireRefusal(wire.Code_CODE_OK, 4, refused)
	f.requireStatus(wire.EscrowStatus_ESCROW_STATUS_REFUSED, refused)
	f.requireVote(wire.Code_CODE_CONFLICT, f.owner, refused)
	f.requireNoShare(refused)
}

func TestE3OnlyRequesterCancels(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	body, cancel := f.fileRequest(actionRelease), &wire.EscrowOperation{Kind: &wire.EscrowOperation_Cancel{Cancel: true}}
	f.requireStep(wire.Code_CODE_DENIED, f.Companies[1].Operator, body, cancel)
	f.approveRequest(body, 1)
	f.requireStep(wire.Code_CODE_OK, f.owner, body, cancel)
	f.requireVote(wire.Code_CODE_CONFLICT, f.Companies[2].Operator, body)
	f.requireNoShare(body)
}

func TestE3ExpiredReplayedAndForeignRequestsReleaseNothing(t *testing.T) {
	policy := buildPolicy(2, 0)
	policy.Approvers, policy.Requesters = []string{"org1", "org2", "org3"}, []string{"org1", "org2"}
	f := newEscrowFixture(t, policy)
	for _, edit := range []func(*escrow.Terms){
		func(terms *escrow.Terms) { terms.ClusterID[0]++ },
		func(terms *escrow.Terms) { terms.ExpiresAt = f.now },
		func(terms *escrow.Terms) { terms.ExpiresAt = f.now.Add(escrow.MaxLifetime + time.Hour) },
		func(terms *escrow.Terms) { terms.Requester = f.Companies[1].Operator.Identity.ID },
		func(terms *escrow.Terms) { terms.PublicKey = make([]byte, 32) },
		func(terms *escrow.Terms) { terms.PublicKey = terms.PublicKey[1:] },
	} {
		_, step := f.buildRequest(f.owner, actionRelease, edit)
		f.requireWrite(wire.Code_CODE_INVALID, f.owner, step)
	}
	_, step := f.buildRequest(f.Companies[2].Operator, actionRelease)
	f.requireWrite(wire.Code_CODE_DENIED, f.Companies[2].Operator, step)

	body, step := f.buildRequest(f.owner, actionRelease)
	f.requireWrite(wire.Code_CODE_INVALID, f.Companies[1].Operator, step)
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, step, buildPut(testKey, "value"))
	f.applyOperations(step)
	f.requireWrite(wire.Code_CODE_CONFLICT, f.owner, step)
	f.requireVote(wire.Code_CODE_DENIED, f.Companies[3].Operator, body)
	other, second := f.fileRequest(actionRelease), f.Companies[1].Operator
	for _, approval := range []*wire.EscrowOperation_Approval{
		other.SignApproval(second.Credential, f.now), body.SignApproval(f.owner.Credential, f.now),
		body.SignApproval(second.Credential, f.now.Add(time.Hour)), {},
	} {
		vote := &wire.EscrowOperation{Kind: &wire.EscrowOperation_Approve{Approve: approval}}
		f.requireStep(wire.Code_CODE_INVALID, second, body, vote)
	}
	f.approveRequest(body, 0)
	f.approveRequest(other, 0, 1)

	f.leapTime(time.Hour)
	f.requireVote(wire.Code_CODE_CONFLICT, second, body)
	f.requireNoShare(body)
	f.requireNoShare(other)
	f.fileRequest(actionRelease)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildEscrowIDQuery(body))
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, step)
}

func TestE3RevocationCountsOnlyBeforeDecision(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	revoke := func(member int, id string) {
		f.requireWrite(wire.Code_CODE_OK, f.Companies[member].Operator, buildRevokeID(id))
	}
	requester, approver := f.issueKey(1, pki.RoleOperator, "stolen"), f.issueKey(2, pki.RoleOperator, "stolen")
	stolen, step := f.buildRequest(requester, actionRelease)
	f.requireWrite(wire.Code_CODE_OK, requester, step)
	pending, decided := f.fileRequest(actionRelease), f.fileRequest(actionRelease)
	f.requireVote(wire.Code_CODE_OK, approver, pending)
	f.requireVote(wire.Code_CODE_OK, approver, decided)
	f.approveRequest(decided, 3)
	f.approveRequest(stolen, 3)
	revoke(1, requester.Identity.ID)
	revoke(2, approver.Identity.ID)

	f.approveRequest(stolen, 4)
	f.requireStatus(statusVoid, stolen)
	f.approveRequest(pending, 3)
	f.requireNoShare(pending)
	f.requireReleased(escrowValue, decided)
	f.approveRequest(pending, 2)
	f.requireReleased(escrowValue, pending)
}

func TestEscrowRequestShowsNoVoteOfRevokedOperator(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	body, approver := f.fileRequest(actionRelease), f.issueKey(2, pki.RoleOperator, "stolen")
	f.requireVote(wire.Code_CODE_OK, approver, body)
	f.requireWrite(wire.Code_CODE_OK, f.Companies[2].Operator, buildRevokeID(approver.Identity.ID))
	f.runIssuers()
	votes := f.readAsOwner(buildEscrowIDQuery(body)).Escrow.Requests[0].Votes
	knownbugtest.ExpectFailure(t, `^Should be zero, but was 1`, func(t require.TestingT) { require.Zero(t, len(votes)) })
}

func TestE1OnlyApprovalsReplaceOrDestroy(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(3, 0))
	header := f.readSecret().Header.Digest
	f.requireWrite(wire.Code_CODE_CONFLICT, f.owner, wrapEscrow(buildEscrowCreate(f.firstVersion)))
	weaker := f.buildVersion(escrowName, "second value", buildPolicy(2, 0))
	f.requireWrite(wire.Code_CODE_CONFLICT, f.owner, wrapEscrow(buildEscrowCreate(weaker)))
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(escrowName, 0))
	f.applyOperations(buildPut(escrowName, "value"), buildDestroy(escrowName), buildPurge(escrowName))
	f.requireRead(wire.Code_CODE_DENIED, f.issueKey(0, pki.RoleWorkload, "app"), buildEscrowNameQuery(escrowName))

	release, replacement := f.fileRequest(actionRelease), f.fileReplacement("second value", buildPolicy(2, 0))
	destruction := f.fileRequest(actionDestroy)
	f.approveRequest(replacement, 0, 1)
	f.approveRequest(destruction, 0, 1)
	f.approveRequest(release, 0, 1)
	f.runIssuers()
	require.Equal(t, header, f.readSecret().Header.Digest, "the present policy decides")

	f.approveRequest(replacement, 2)
	f.requireStatus(statusVoid, destruction)
	f.requireVote(wire.Code_CODE_CONFLICT, f.Companies[2].Operator, release)
	f.requireNoShare(release)
	f.requireNoShare(replacement)
	require.Zero(t, f.holders[0].Summarize(f.getMembers(), f.now).PendingCount)
	release = f.fileRequest(actionRelease)
	f.approveRequest(release, 0, 1)
	f.requireReleased("second value", release)

	f.approveRequest(f.fileRequest(actionDestroy), 5, 6)
	f.runIssuers()
	require.Empty(t, f.holders[0].ListSecrets())
	require.Empty(t, f.readAsOwner(buildEscrowIDQuery(release)).Escrow.Ciphertext)
	f.requireWrite(wire.Code_CODE_CONFLICT, f.owner, wrapEscrow(buildEscrowCreate(f.firstVersion)))
	f.applyOperations(wrapEscrow(buildEscrowCreate(f.buildVersion(escrowName, "third value", buildPolicy(2, 0)))))
	require.EqualValues(t, 3, f.readSecret().Header.Version)
}

func TestE1CreationChecksHeader(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	for expected, edits := range map[wire.Code][]func(*wire.EscrowHeader){
		wire.Code_CODE_INVALID: {
			func(header *wire.EscrowHeader) { header.OriginClusterId = make([]byte, 32) },
			func(header *wire.EscrowHeader) { header.Policy = nil },
			func(header *wire.EscrowHeader) { header.Policy.ApprovalCount = 1 },
			func(header *wire.EscrowHeader) { header.Policy.ApprovalCount = 8 },
			func(header *wire.EscrowHeader) { header.Policy.DelayNs = -1 },
			func(header *wire.EscrowHeader) { header.Policy.Approvers = []string{"org1", "org1"} },
			func(header *wire.EscrowHeader) { header.Policy.Requesters = []string{"org9"} },
		},
		wire.Code_CODE_CONFLICT: {
			func(header *wire.EscrowHeader) { header.Threshold-- },
			func(header *wire.EscrowHeader) { header.Holders = header.Holders[1:] },
			func(header *wire.EscrowHeader) { header.Version++ },
		},
		wire.Code_CODE_DENIED: {func(header *wire.EscrowHeader) { header.Name = "org2/default/other" }},
	} {
		for _, edit := range edits {
			version := f.buildVersion(testKey, "value", buildPolicy(2, 0), edit)
			f.requireWrite(expected, f.owner, wrapEscrow(buildEscrowCreate(version)))
		}
	}
	_, step := f.buildRequest(f.owner, actionReplace, func(terms *escrow.Terms) {
		terms.Replacement = f.buildVersion(escrowName, "shown", buildPolicy(7, 0))
	})
	step.GetEscrow().GetRequest().Replacement = f.buildVersion(escrowName, "sent", buildPolicy(2, 0))
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, step)
}

func TestEscrowNeedsProtocolVersion3(t *testing.T) {
	step := wrapEscrow(buildEscrowCreate(newEscrowFixture(t, buildPolicy(2, 0)).firstVersion))
	f := newBaseFixture(t)
	f.rules = rules.Revision4
	f.executeBlock()
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, step)
	f.requireRead(wire.Code_CODE_INVALID, f.owner, buildEscrowNameQuery(escrowName))
}

func TestE6ReleaseSurvivesRotationAndNewWrappingKey(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	body := f.fileRequest(actionRelease)
	f.approveRequest(body, 0)
	f.advanceTime(time.Minute)
	for member, company := range f.Companies[:7] {
		f.requireResult(wire.Code_CODE_OK, f.signRotation(member))
		var err error
		company.IssuerWrappingKey, err = envelope.NewPrivateWrappingKey(rand.Reader)
		require.NoError(t, err)
		pair, err := company.Root.IssueKeyPair(
			pki.RoleIssuer,
			"",
			company.GenerateKey(),
			pki.NewValidity(f.now, time.Hour, 0),
		)
		require.NoError(t, err)
		certifier, err := membership.NewCredential(pair)
		require.NoError(t, err)
		key := envelope.SignWrappingKey(certifier, company.IssuerWrappingKey.GetPublicKey())
		f.requireWrite(wire.Code_CODE_OK, company.Operator, &wire.Operation{
			Kind: &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: &wire.PublishWrappingKeys{IssuerKey: key}},
		})
		f.holders[member].Keys = slices.Insert(f.holders[member].Keys, 0, company.IssuerWrappingKey)
	}
	f.holders[6].Keys = f.holders[6].Keys[:1] // It has lost the earlier key.
	f.approveRequest(body, 1)
	f.requireReleased(escrowValue, body)
	require.Equal(t, escrow.ConvertToReport(false), f.readSecret().Record.Reports[6])
	f.runIssuers(0)
	require.Equal(t, 1, f.holders[0].Summarize(f.getMembers(), f.now).WeakenedCount)

	f.approveRequest(f.fileReplacement("second value", buildPolicy(2, 0)), 0, 1)
	for _, holder := range f.holders {
		holder.Keys = holder.Keys[:1]
	}
	body = f.fileRequest(actionRelease)
	f.approveRequest(body, 0, 1)
	f.requireReleased("second value", body, 3, 4, 5, 6)
}

func TestE6ReleaseSurvivesChangeOfMembers(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(3, 0))
	pending, decided := f.fileRequest(actionRelease), f.fileRequest(actionRelease)
	f.approveRequest(pending, 5, 6)
	f.approveRequest(decided, 4, 5, 6)
	f.decide(buildExpulsion("org7"))
	require.Equal(t, []string{"org7"}, f.readSecret().Header.ListRemovedHolders(f.getMembers()))
	f.approveRequest(pending, 4)
	f.requireNoShare(pending)
	require.Equal(t, 1, f.holders[0].Summarize(f.getMembers(), f.now).WeakenedCount)

	f.decide(buildAddition(f.Companies[7].BuildEntry(f.now)))
	f.requireResult(wire.Code_CODE_OK, f.signRotation(7))
	f.approveRequest(pending, 7)
	f.approveRequest(decided, 7)
	f.advanceTime(time.Minute)
	f.requireReleased(escrowValue, pending, 2, 3, 4, 5)
	f.requireReleased(escrowValue, decided, 2, 3, 4, 5)
	f.requireShare(wire.Code_CODE_DENIED, 7, pending)

	f.approveRequest(f.fileReplacement("second value", buildPolicy(3, 0)), 0, 1, 7)
	header := f.readSecret().Header
	require.Empty(t, header.ListRemovedHolders(f.getMembers()))
	require.Equal(t, 6, header.FindHolder("org8"))
}

func TestE6ApproverWithNewRootApprovesDecidedReleaseAgain(t *testing.T) {
	policy := buildPolicy(2, 0)
	policy.Approvers = []string{"org6", "org7"}
	f := newEscrowFixture(t, policy)
	body := f.fileRequest(actionRelease)
	f.approveRequest(body, 5, 6)
	f.Companies[6] = pkitest.NewCluster(pkitest.Options{MemberCount: 7, Seed: 1}).Companies[6]
	f.decide(buildRootReplacement(f.Companies[6].BuildEntry(f.now)))
	f.runIssuers()
	_, err := f.recoverValue(body)
	require.ErrorIs(t, err, escrow.ErrTooFewShares)

	f.approveRequest(body, 6)
	f.advanceTime(time.Minute)
	f.requireReleased(escrowValue, body)
}

func TestE4ApproverCannotRestartDelayOfDecidedRelease(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 10*time.Minute))
	body, approver := f.fileRequest(actionRelease), f.issueKey(6, pki.RoleOperator, "first")
	f.requireVote(wire.Code_CODE_OK, approver, body)
	f.approveRequest(body, 5)
	f.advanceTime(11 * time.Minute)
	f.runIssuers(0)
	f.requireStatus(statusDecided, body)
	f.requireWrite(wire.Code_CODE_OK, f.Companies[6].Operator, buildRevokeID(approver.Identity.ID))
	f.approveRequest(body, 6)
	f.requireReleased(escrowValue, body)
}

func TestE6QuorumDecidesWhenTooFewApproversRemain(t *testing.T) {
	policy := buildPolicy(2, 0)
	policy.Approvers, policy.Requesters = []string{"org6", "org7"}, []string{"org7"}
	f := newEscrowFixture(t, policy)
	f.decide(buildExpulsion("org7"))
	body := f.fileRequest(actionRelease)
	f.approveRequest(body, 5, 4, 3, 2)
	f.requireNoShare(body)
	f.approveRequest(body, 1)
	f.requireReleased(escrowValue, body)
}

func TestE6RestoreKeepsSecretsAndNoRequest(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	header := f.readSecret().Header.Digest
	pending, decided := f.fileReplacement("second value", buildPolicy(2, 0)), f.fileRequest(actionRelease)
	f.approveRequest(pending, 0)
	f.approveRequest(decided, 0, 1)
	f.runIssuers(0)
	f.restoreAfter(time.Minute)
	f.resumeCompanies(f.getMembers().GetVoters()...)
	require.Zero(t, f.countRecords(tableEscrowRequest))
	var catalog escrow.Catalog
	f.updateCatalog(&catalog)
	require.Empty(t, catalog.ListRequests())
	require.Equal(t, header, catalog.ListSecrets()[0].Header.Digest)
	f.requireVote(wire.Code_CODE_NOT_FOUND, f.Companies[1].Operator, pending)

	body := f.fileRequest(actionRelease)
	f.approveRequest(body, 0, 1)
	f.requireReleased(escrowValue, body, 1, 2, 3, 4)
}

func TestEscrowChargesOperatorsAndRepeatedReports(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	issuer, header := f.issueKey(6, pki.RoleIssuer, ""), f.readSecret().Header
	countAccepted := func(signer pkitest.Key, build func(index int) *wire.Operation) (count int) {
		requests := make([]*operation.Request, 250)
		for index := range requests {
			requests[index] = f.signTransaction(signer, build(index))
		}
		for _, result := range f.executeBlock(requests...) {
			if result.Code != wire.Code_CODE_RATE_LIMITED {
				require.Equal(t, wire.Code_CODE_OK, result.Code)
				count++
			}
		}
		return count
	}
	buildReport := func(isValid bool) *wire.Operation {
		report := &wire.EscrowOperation_Report{Name: escrowName, HeaderDigest: header.Digest[:], IsValid: isValid}
		return wrapEscrow(&wire.EscrowOperation{Kind: &wire.EscrowOperation_Report_{Report: report}})
	}
	require.Equal(t, 250, countAccepted(issuer, func(int) *wire.Operation { return buildReport(true) }))
	require.Less(t, countAccepted(issuer, func(index int) *wire.Operation { return buildReport(index%2 == 1) }), 200)
	require.Less(t, countAccepted(f.Companies[5].Operator, func(int) *wire.Operation {
		_, step := f.buildRequest(f.Companies[5].Operator, actionRelease)
		return step
	}), 150)
}

func TestEscrowLimitsAndPages(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	var requests []*operation.Request
	for index := range escrow.MaxRequestCount {
		_, step := f.buildRequest(f.owner, actionRelease)
		version := f.buildVersion(fmt.Sprint(testKey, index), "value", buildPolicy(2, 0))
		create := wrapEscrow(buildEscrowCreate(version))
		requests = append(requests, f.signTransaction(f.owner, step), f.signTransaction(f.owner, create))
	}
	var codes []wire.Code
	for group := range slices.Chunk(requests, 64) {
		f.now = f.now.Add(time.Second)
		for _, result := range f.executeBlock(group...) {
			codes = append(codes, result.Code)
		}
	}
	expected := append(slices.Repeat([]wire.Code{wire.Code_CODE_OK}, len(requests)-1), wire.Code_CODE_LIMIT_EXCEEDED)
	require.Equal(t, expected, codes)
	_, step := f.buildRequest(f.owner, actionRelease)
	f.requireWrite(wire.Code_CODE_LIMIT_EXCEEDED, f.owner, step)
	_, step = f.buildRequest(f.Companies[1].Operator, actionRelease)
	f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, step)

	var catalog escrow.Catalog
	require.Greater(t, f.updateCatalog(&catalog), 2)
	require.Len(t, catalog.ListSecrets(), escrow.MaxSecretCount)
	require.Len(t, catalog.ListRequests(), escrow.MaxRequestCount+1)
	require.Empty(t, f.readAsOwner(catalog.BuildQuery()).Escrow.Requests)

	f.leapTime(time.Hour)
	recordCount := f.countRecords(tableEscrowRequest)
	f.fileRequest(actionRelease)
	require.Less(t, f.countRecords(tableEscrowRequest), recordCount)
}
