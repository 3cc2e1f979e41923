package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) requireAdmission(expected error, request *operation.Request) {
	f.Helper()
	_, err := f.machine.AdmitRequest(request, f.now)
	require.ErrorIs(f, err, expected)
}

// requireUnrecorded checks that admission refuses a request, and execution too if it is ordered anyway.
func (f *fixture) requireUnrecorded(expectedErr error, expectedCode wire.Code, request *operation.Request) {
	f.Helper()
	f.requireAdmission(expectedErr, request)
	outcomeCount := f.countRecords(tableOutcome)
	require.False(f, f.requireResult(expectedCode, request).IsRecorded)
	require.Equal(f, outcomeCount, f.countRecords(tableOutcome))
}

func removeChain(body *wire.RequestBody) { body.SignerChain = nil }

func TestRepeatedRequestReturnsFirstOutcome(t *testing.T) {
	f := newFixture(t)
	rejected, put := f.signTransaction(f.owner, buildCAS(testKey, 1)), f.signTransaction(f.owner, buildPut(testKey, "one"))
	first := f.executeBlock(rejected, put, put)
	require.Equal(t, first[1], first[2])
	require.Equal(t, first[0], f.requireResult(wire.Code_CODE_CONFLICT, rejected), "the condition holds now, but its rejection was recorded")

	reused := f.signVariant(f.owner, put, func(body *wire.RequestBody) { body.Transaction = rejected.Body.Transaction })
	require.False(t, f.requireResult(wire.Code_CODE_REQUEST_NUMBER_REUSED, reused).IsRecorded)

	f.advanceTime(time.Minute + outcomeRetention - 1)
	attempt := f.signVariant(f.owner, put, func(body *wire.RequestBody) { body.Attempt++ })
	f.requireAdmission(nil, attempt)
	require.Equal(t, first[1], f.requireResult(wire.Code_CODE_OK, attempt))

	f.advanceTime(1)
	f.requireUnrecorded(ErrPastDeadline, wire.Code_CODE_PAST_DEADLINE, attempt)
	require.Equal(t, uint64(1), f.readAsOwner(buildGet(testKey, 0)).Value.CurrentVersion)
}

func TestOutcomeRemovalIsBoundedPerBlock(t *testing.T) {
	f := newFixture(t)
	const blockCount = maxTimerWorkPerBlock/2 + 100 // Each has a timer and a record.
	f.advanceTime(time.Hour)
	for range blockCount {
		f.executeBlock(f.signVariant(f.owner, f.signTransaction(f.owner, buildDelete(testKey)), removeChain))
	}
	f.advanceTime(time.Minute + outcomeRetention)
	require.Equal(t, 100, f.countRecords(tableOutcome))
	f.advanceTime(0)
	require.Zero(t, f.countRecords(tableOutcome))
}

// TestOutcomesSurviveIndexRebuildsAndRestarts uses blocks of several records, whose deadlines are not in order.
func TestOutcomesSurviveIndexRebuildsAndRestarts(t *testing.T) {
	const requestCount = 600
	f := newCheckpointingFixture(t, mvcc.NewMemoryStore())
	var requests []*operation.Request
	var expected []*wire.Result
	for round := range 24 {
		block := make([]*operation.Request, requestCount)
		for index := range block {
			body := f.buildBody(f.owner)
			body.SignerKey, body.SignerChain = f.owner.Identity.PublicKey, nil
			body.DeadlineNs = f.now.Add(time.Duration(round%3) * 2 * time.Minute).UnixNano()
			body.Transaction = wire.Encode(&wire.Transaction{Operations: []*wire.Operation{buildDelete(testKey)}})
			block[index] = &operation.Request{Body: body, Writes: []operation.Write{{Body: body}}}
		}
		results := f.executeBlock(slices.Concat(block, block[:1], block[requestCount-1:])...)
		require.Equal(t, []*wire.Result{results[0], results[requestCount-1]}, results[requestCount:])
		requests, expected = append(requests, block...), append(expected, results[:requestCount]...)
		if round%10 == 9 {
			f.machine = newEmptyFixture(t, f.Cluster, f.store).machine
		}
		f.advanceTime(time.Minute)
		for index, result := range f.executeBlock(requests...) {
			if requests[index].Body.DeadlineNs+int64(outcomeRetention) > f.now.UnixNano() {
				require.True(t, expected[index].EqualVT(result), "round=%d index=%d", round, index)
			} else {
				require.Equal(t, wire.Code_CODE_PAST_DEADLINE, result.Code)
			}
		}
	}
	f.advanceTime(time.Hour)
	require.Equal(t, f.machine.latest.Load().record.OutcomeRecordCount, f.machine.latest.Load().outcomes.firstNumber)
}

func TestSignerRecordFollowsItsCertificate(t *testing.T) {
	f := newFixture(t)
	company := f.Companies[0]
	signer := company.IssueFor(pki.RoleOperator, "short", f.now, time.Hour)
	signWithoutChain := func() *operation.Request {
		return f.signVariant(signer, f.signTransaction(signer, buildPut(testKey, "x")), removeChain)
	}
	f.requireUnrecorded(ErrUnknownSigner, wire.Code_CODE_NOT_ADMITTED, signWithoutChain())
	f.requireWrite(wire.Code_CODE_OK, signer, buildPut(testKey, "x"))
	f.requireResult(wire.Code_CODE_OK, signWithoutChain())

	renamed := company.Certify(pki.RoleOperator, "renamed", signer.PrivateKey, f.now, 9*time.Hour)
	f.requireUnrecorded(ErrNotAdmitted, wire.Code_CODE_NOT_ADMITTED, f.signTransaction(renamed, buildPut(testKey, "x")))

	f.requireWrite(wire.Code_CODE_OK, company.Certify(pki.RoleOperator, "short", signer.PrivateKey, f.now, 2*time.Hour), buildPut(testKey, "x"))
	f.requireWrite(wire.Code_CODE_OK, signer, buildPut(testKey, "x"))
	f.advanceTime(90 * time.Minute)
	f.requireResult(wire.Code_CODE_OK, signWithoutChain())
	f.requireUnrecorded(pki.ErrExpired, wire.Code_CODE_NOT_ADMITTED, f.signTransaction(signer, buildPut(testKey, "x")))

	f.advanceTime(31 * time.Minute)
	f.requireUnrecorded(ErrUnknownSigner, wire.Code_CODE_NOT_ADMITTED, signWithoutChain())
	f.advanceTime(signerRetention)
	require.Equal(t, 1, f.countRecords(tableSigner))
}

func TestUnadmittedRequestsAreNotRecorded(t *testing.T) {
	f := newFixture(t)
	revoked := f.issueKey(0, pki.RoleOperator, "revoked")
	f.requireWrite(wire.Code_CODE_OK, revoked, buildRevokeID(revoked.Identity.ID))
	wrongChain := f.issueKey(0, pki.RoleOperator, "other")
	wrongChain.Chain = f.owner.Chain
	foreign := pkitest.NewCluster(pkitest.Options{Seed: 1}).Companies[0].Operator
	for _, signer := range []pkitest.Key{revoked, wrongChain, foreign, f.Companies[0].ActiveKey, f.issueKey(0, pki.RoleReplicaSigning, ""), f.issueKey(0, pki.RoleReplicaChannel, "")} {
		f.requireUnrecorded(ErrNotAdmitted, wire.Code_CODE_NOT_ADMITTED, f.signTransaction(signer, buildPut(testKey, "x")))
	}
	f.requireUnrecorded(ErrRevoked, wire.Code_CODE_NOT_ADMITTED, f.signVariant(revoked, f.signTransaction(revoked, buildPut(testKey, "x")), removeChain))
	f.requireUnrecorded(ErrDeadlineTooFar, wire.Code_CODE_INVALID, f.signVariant(f.owner, f.signTransaction(f.owner, buildPut(testKey, "x")), func(body *wire.RequestBody) {
		body.DeadlineNs += int64(time.Hour)
	}))
}
