package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) readQuota() *wire.QuotaStatus {
	return f.readAsOwner(&wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}}).Quota
}

func TestPurgingAllKeysRestoresUsage(t *testing.T) {
	const keyCount = 8
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	initial := f.readQuota()
	buildName := func(index int) string { return fmt.Sprintf("%s/key-%d", testNamespace, index) }
	buildOperation := func() *wire.Operation {
		key, text := buildName(random.IntN(keyCount)), strings.Repeat("x", 1+random.IntN(2*maxInlineBytes))
		metadata := []*wire.MetadataEntry{{Name: fmt.Sprint(random.IntN(3)), Value: text[:min(len(text)/8, wire.MaxMetadataValueBytes)]}}
		return []*wire.Operation{
			buildPut(key, text), buildPut(key, text), buildPut(key, text), buildDelete(key), buildUndelete(key), buildDestroy(key), buildPurge(key),
			buildCAS(key, 1), wrapUpdate(&wire.UpdateMetadata{Key: key, MaxVersions: new(random.Uint32N(4)), SetCustomMetadata: metadata}),
		}[random.IntN(9)]
	}
	for range 200 { // Some of these transactions fail after their first operation.
		f.executeBlock(f.signTransaction(f.owner, buildOperation(), buildOperation()), f.signTransaction(f.owner, buildOperation(), buildOperation()))
	}
	require.Greater(t, f.readQuota().ByteCount, initial.ByteCount)
	f.applyOperations(f.buildGrant("org1", "spiffe://org1.example/billing", permissionRead))
	f.applyOperations(buildRemoveGrant("spiffe://org1.example/billing"))
	for index := range keyCount {
		f.applyOperations(buildPurge(buildName(index)))
	}
	require.True(t, initial.EqualVT(f.readQuota()), "expected %v, got %v", initial, f.readQuota())
}

func TestGrantChangesOnLargeNamespaceAreRateLimited(t *testing.T) {
	f := newFixture(t)
	workload := f.issueKey(0, pki.RoleWorkload, "billing")
	grants := []*wire.Operation{f.buildGrant("org1", workload.Identity.ID, permissionAny)}
	for index := range wire.MaxPrincipalCount - 1 {
		grants = append(grants, f.buildGrant("org1", fmt.Sprintf("spiffe://org1.example/workload-%d", index), permissionRead))
	}
	f.applyOperations(grants[:len(grants)/2]...)
	f.applyOperations(grants[len(grants)/2:]...)
	f.advanceTime(time.Minute)

	// A condition between two grants makes each of them save the whole record.
	var separatedGrants []*wire.Operation
	for _, grant := range grants {
		separatedGrants = append(separatedGrants, grant, wrapCondition(&wire.Condition{Key: testKey}))
	}
	var requests []*operation.Request
	for range 16 {
		requests = append(requests, f.signTransaction(f.owner, separatedGrants[:24]...))
	}
	requests = append(requests, f.signTransaction(workload, buildPut(testNamespace+"/key", "value")),
		f.signTransaction(f.Companies[1].Operator, buildCreateNamespace("org2/other")))
	results := f.executeBlock(requests...)
	require.Equal(t, wire.Code_CODE_OK, results[0].Code)
	for _, result := range results[14:16] {
		require.Equal(t, wire.Code_CODE_RATE_LIMITED, result.Code)
	}
	require.Equal(t, wire.Code_CODE_OK, results[16].Code, "workloads have their own token bucket")
	require.Equal(t, wire.Code_CODE_OK, results[17].Code, "other companies are unaffected")

	f.advanceTime(time.Minute)
	f.requireWrite(wire.Code_CODE_TOO_MUCH_WORK, f.owner, separatedGrants[:256]...)
	f.requireWrite(wire.Code_CODE_TOO_MANY_PRINCIPALS, f.owner, f.buildGrant("org1", "spiffe://org1.example/further", permissionRead))
	f.advanceTime(time.Minute)
	f.applyOperations(grants[0])
}

func TestBulkWritesCostNoWork(t *testing.T) {
	f := newFixture(t)
	for range wire.DefaultMaxVersions + 2 {
		var puts []*wire.Operation
		for index := range 100 {
			puts = append(puts, buildPut(fmt.Sprintf("%s/key-%d", testNamespace, index), strings.Repeat("x", 1024)))
		}
		f.applyOperations(puts...)
	}
	usage, err := readLatest(f.machine, func(state *stateView) (*wire.UsageRecord, error) { return state.loadUsage("org1"), nil })
	require.NoError(t, err)
	require.Less(t, usage.OperatorRefillTimeNs, f.machine.GetHead().Time+int64(time.Millisecond))
}

func TestCertificatesOfSignersTakeBoundedSpace(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.decide(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: "org2", Quota: &wire.Quota{MaxBytes: 1}}}})
	name := strings.Repeat("x", 200)
	recordCount, timerCount := f.countRecords(tableSigner), f.countRecords(tableTimer)
	signRequests := func(issueKey func(index int) pkitest.Key) (requests []*operation.Request) {
		for index := range 2 * minSignerQuota / computeRecordBytes(name) {
			requests = append(requests, f.signTransaction(issueKey(index), buildPurge(testKey)))
		}
		return requests
	}
	privateKey := f.Companies[1].GenerateKey()
	f.executeBlock(signRequests(func(index int) pkitest.Key {
		return f.Companies[1].Certify(pki.RoleWorkload, name, privateKey, f.now, time.Hour+time.Duration(index)*time.Second)
	})...)
	require.Less(t, f.countRecords(tableTimer)-timerCount, 10, "the certificates of one key share a timer")

	f.executeBlock(signRequests(func(int) pkitest.Key { return f.issueKey(1, pki.RoleWorkload, name) })...)
	f.advanceTime(time.Second) // Those refusals have used up the rate of outcomes.
	results := f.executeBlock(f.signTransaction(f.issueKey(1, pki.RoleWorkload, name), buildPurge(testKey)))
	require.True(t, results[0].IsRecorded, "a request that carries its chain needs no record")
	require.LessOrEqual(t, f.countRecords(tableSigner)-recordCount, minSignerQuota/computeRecordBytes(name))

	f.advanceTime(48 * time.Hour)
	f.requireWrite(wire.Code_CODE_DENIED, f.issueKey(1, pki.RoleWorkload, name), buildPurge(testKey))
	require.Equal(t, recordCount+1, f.countRecords(tableSigner), "expired records free their space")
}

const debtRequestCount = 32

func buildUnusedRevocations(prefix string, count int) (operations []*wire.Operation) {
	for index := range count {
		operations = append(operations, buildRevokeID(fmt.Sprintf("spiffe://org1.example/%s-%d", prefix, index)))
	}
	return operations
}

// buildDebtRequests returns debtRequestCount requests that leave the token bucket of signer in debt.
func (f *fixture) buildDebtRequests(signer pkitest.Key) (requests []*operation.Request) {
	for index := range debtRequestCount {
		requests = append(requests, f.signTransaction(signer, buildUnusedRevocations(fmt.Sprint("debt", index), 128)...))
	}
	return requests
}

func TestStolenKeyInDebtCannotPreventItsRevocation(t *testing.T) {
	for _, role := range []pki.Role{pki.RoleOperator, pki.RoleIssuer} {
		f := newFixture(t)
		stolen := f.issueKey(0, role, "stolen")
		requests := f.buildDebtRequests(stolen)
		for index := range 2 {
			requests = append(requests, f.signTransaction(stolen, buildUnusedRevocations(fmt.Sprint("single", index), 1)...))
		}
		requests = append(requests, f.signTransaction(f.owner, buildPut(testKey, "value")), f.signTransaction(f.owner, buildRevokeFingerprint(stolen.Identity.Fingerprints[0])))
		results := f.executeBlock(requests...)[debtRequestCount-1:]
		require.Equal(t, wire.Code_CODE_RATE_LIMITED, results[0].Code)
		require.Equal(t, role == pki.RoleOperator, results[1].Code == wire.Code_CODE_OK)
		require.Equal(t, wire.Code_CODE_RATE_LIMITED, results[2].Code, "a key has one free revocation per block")
		require.Equal(t, wire.Code_CODE_RATE_LIMITED, results[3].Code)
		require.Equal(t, wire.Code_CODE_OK, results[4].Code)
	}
}

// A thief renews one operator's certificate to any number of keys, and a company certifies any number of operators.
func TestFreeRevocationsAreBoundedPerOperatorAndCompany(t *testing.T) {
	const keyCount = 100
	for nameCount, expectedCount := range map[int]int{1: 1, keyCount: maxFreeRevokerCount} {
		f := newFixture(t)
		requests := f.buildDebtRequests(f.owner)
		for index := range keyCount {
			signer := f.issueKey(0, pki.RoleOperator, fmt.Sprint("stolen", index%nameCount))
			requests = append(requests, f.signTransaction(signer, buildUnusedRevocations(fmt.Sprint("single", index), 1)...))
		}
		results := slices.DeleteFunc(f.executeBlock(requests...)[debtRequestCount:], func(result *wire.Result) bool { return result.Code != wire.Code_CODE_OK })
		require.Len(t, results, expectedCount, "name_count=%d", nameCount)
	}
}

// client.Session.RevokeCertificate revokes a renewed certificate and the first of its series in one transaction.
func TestRevocationOfRenewedCertificateIsFreeInDebt(t *testing.T) {
	f := newFixture(t)
	first, renewed := f.issueKey(0, pki.RoleOperator, "stolen"), f.issueKey(0, pki.RoleOperator, "stolen")
	revokeFirst := buildRevokeFingerprint(first.Identity.Fingerprints[0])
	results := f.executeBlock(append(f.buildDebtRequests(renewed),
		f.signTransaction(f.owner, buildUnusedRevocations("excess", maxFreeRevocationCount+1)...),
		f.signTransaction(f.owner, revokeFirst, buildPut(testKey, "value")),
		f.signTransaction(f.owner, buildRevokeFingerprint(renewed.Identity.Fingerprints[0]), revokeFirst),
	)...)[debtRequestCount:]
	for index, expectedCode := range []wire.Code{wire.Code_CODE_RATE_LIMITED, wire.Code_CODE_RATE_LIMITED, wire.Code_CODE_OK} {
		require.Equal(t, expectedCode, results[index].Code, "index=%d", index)
	}
}
