package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestTransactionPublishesWrappingKeysOnce(t *testing.T) {
	f := newFixture(t)
	company := f.Companies[1]
	publish := buildPublishIssuerKey(company, f.issueUnderRoot(company, pki.RoleIssuer).Credential)
	result := f.requireWrite(wire.Code_CODE_LIMIT_EXCEEDED, company.Operator, slices.Repeat([]*wire.Operation{publish}, 165)...)
	require.EqualValues(t, 1, result.FailedOperationIndex)
	f.requireWrite(wire.Code_CODE_OK, company.Operator, publish)
}

func TestCertificateChecksAndCommandsAreMetered(t *testing.T) {
	for name, signRequest := range map[string]func(f *fixture) *operation.Request{
		"wrapping key": func(f *fixture) *operation.Request {
			return f.signTransaction(f.Companies[1].Operator, buildPublishIssuerKey(f.Companies[1], f.Companies[1].Operator.Credential))
		},
		"approval": func(f *fixture) *operation.Request {
			change := &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: strings.Repeat("x", 10)}}
			return f.signApprovalWith(f.Companies[1], f.Companies[1].Operator.Credential, change)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var requests []*operation.Request
			for range 100 {
				requests = append(requests, signRequest(f))
			}
			results := f.executeBlock(append(requests, f.signTransaction(f.owner, buildPut(testKey, "value")))...)
			require.Equal(t, wire.Code_CODE_INVALID, results[0].Code)
			require.Equal(t, wire.Code_CODE_RATE_LIMITED, results[99].Code, "failed checks are charged too")
			require.Equal(t, wire.Code_CODE_OK, results[100].Code, "another company is not limited")
			f.advanceTime(time.Second)
			f.requireResult(wire.Code_CODE_INVALID, signRequest(f))
		})
	}
}

func TestExternalAuthorityMintsNoOperator(t *testing.T) {
	f := newFixture(t)
	external := f.Companies[0].GetExternalRoot().CreateAuthority("external", f.Companies[0].GenerateKey())
	request := f.signTransaction(external.Issue(pki.RoleOperator, "alice"), buildPut(testKey, "value"))
	_, err := f.machine.AdmitRequest(request, f.now)
	require.ErrorIs(t, err, ErrNotAdmitted)
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, request)
}

func TestRevocationIsChargedForAtMostOneSignature(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.setMaxBytes(1)
	for _, revocation := range buildUnusedRevocations("unused", 700) { // Only the reserve then has room.
		f.executeBlock(f.signTransaction(f.owner, revocation))
	}
	company := f.Companies[0]
	authority, err := company.Root.IssueAuthority(company.GenerateKey(), pki.NewValidity(f.now, time.Hour, 0))
	require.NoError(t, err)
	revocation := buildRevokeFingerprint(pki.ComputeFingerprint(authority.Certificate))
	revocation.GetRevoke().Certificate = authority.Certificate.Raw
	for _, expectedSignatureCount := range []int64{1, 0} { // The repetition has nothing left to prove.
		f.advanceTime(time.Minute)
		f.applyOperations(revocation)
		usage, err := readLatest(f.machine, func(state *stateView) (*wire.UsageRecord, error) {
			return state.loadUsage("org1"), nil
		})
		require.NoError(t, err)
		require.EqualValues(t, 1, usage.ReservedRevocationCount)
		debtNs := max(0, usage.OperatorRefillTimeNs-f.machine.GetHead().Time)
		workCount := debtNs * defaultMaxWorkPerSecond / int64(time.Second)
		require.InDelta(t, expectedSignatureCount*rootSignatureWork, workCount, rootSignatureWork/4)
	}
}
