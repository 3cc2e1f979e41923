package state

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// largeNamespaceBytes is less than the size of a record from createLargeNamespaces.
const largeNamespaceBytes = wire.MaxPrincipalCount * 400

// createLargeNamespaces returns a condition on a key in each new namespace.
func (f *fixture) createLargeNamespaces(namespaceCount int) (conditions []*wire.Operation) {
	for namespaceIndex := range namespaceCount {
		name := fmt.Sprint("org1/large-", namespaceIndex)
		f.applyOperations(buildCreateNamespace(name))
		f.applyInBatches(wire.MaxPrincipalCount, 512, func(index int) *wire.Operation {
			block := buildSetBlock(fmt.Sprintf("spiffe://org1.example/%0200d/%0200d", 0, index), true)
			block.GetSetBlock().Namespace = name
			return block
		})
		conditions = append(conditions, wrapCondition(&wire.Condition{Key: name + "/key"}))
	}
	f.advanceTime(time.Minute)
	return conditions
}

// measureAllocatedBytes executes one block, whose last request must end with expectedCode.
func (f *fixture) measureAllocatedBytes(expectedCode wire.Code, requests ...*operation.Request) uint64 {
	block := f.buildBlock(requests...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	execution, err := f.machine.Execute(block)
	runtime.ReadMemStats(&after)
	require.NoError(f, err)
	lastResult := &wire.Result{}
	require.NoError(f, lastResult.UnmarshalVT(execution.Results[len(requests)-1]))
	require.Equal(f, expectedCode, lastResult.Code)
	return after.TotalAlloc - before.TotalAlloc
}

func TestRevocationsDoNotMakeBlockDecodeNamespaceAgain(t *testing.T) {
	const roundCount = 100
	f := newFixture(t)
	conditions := f.createLargeNamespaces(4)
	var requests []*operation.Request
	for index := range roundCount {
		requests = append(requests, f.signTransaction(f.owner, buildRevokeID(fmt.Sprint("spiffe://org1.example/", index))), f.signTransaction(f.owner, conditions...))
	}
	require.Less(t, f.measureAllocatedBytes(wire.Code_CODE_OK, requests...), uint64(roundCount*largeNamespaceBytes))

	var operations []*wire.Operation
	for index := range roundCount {
		operations = append(append(operations, buildRevokeID(fmt.Sprint("spiffe://org1.example/second-", index))), conditions...)
	}
	f.advanceTime(time.Minute)
	require.Less(t, f.measureAllocatedBytes(wire.Code_CODE_OK, f.signTransaction(f.owner, operations...)), uint64(roundCount*largeNamespaceBytes), "within one transaction")
}

func TestDecodingOfManyLargeNamespacesIsChargedEvenIfAccessIsDenied(t *testing.T) {
	f := newFixture(t)
	conditions := f.createLargeNamespaces(24)
	workload := f.issueKey(1, pki.RoleWorkload, "ungranted")
	executeConditions := func(conditions []*wire.Operation) wire.Code {
		var lastCode wire.Code
		for range 20 {
			var requests []*operation.Request
			for _, condition := range conditions {
				requests = append(requests, f.signTransaction(workload, condition))
			}
			lastCode = f.executeBlock(requests...)[len(requests)-1].Code
		}
		return lastCode
	}
	require.Equal(t, wire.Code_CODE_DENIED, executeConditions(conditions[:4]), "a few large namespaces are free")
	require.Equal(t, wire.Code_CODE_RATE_LIMITED, executeConditions(conditions))
}

func TestDecodedNamespaceFollowsRevocationsAndRollbacks(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildOperations(2*minMemoizedWork, func(index int) *wire.Operation { return buildSetBlock(fmt.Sprint(org2Prefix, index), true) })...)
	f.installDataKey(f.owner, testNamespace)
	put, conflict := wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("x"), DataKeyVersion: 2}), wrapCondition(&wire.Condition{Key: testKey, ExpectedVersion: new(uint64(99))})
	f.applyOperations(f.buildGrant("org1", "spiffe://org1.example/other", permissionRead))
	revoke, install := buildRevokeID("spiffe://org1.example/other"), f.buildInstall(f.owner, testNamespace)
	var requests []*operation.Request
	var expected, actual []wire.Code
	for _, step := range []struct {
		code       wire.Code
		operations []*wire.Operation
	}{
		{wire.Code_CODE_CONFLICT, []*wire.Operation{revoke, conflict}},
		{wire.Code_CODE_OK, []*wire.Operation{put}},
		{wire.Code_CODE_CONFLICT, []*wire.Operation{revoke, conflict}},
		{wire.Code_CODE_OK, []*wire.Operation{put}},
		{wire.Code_CODE_CONFLICT, []*wire.Operation{install, conflict}},
		{wire.Code_CODE_OK, []*wire.Operation{put, revoke}},
		{wire.Code_CODE_STALE_DATA_KEY, []*wire.Operation{put}},
		{wire.Code_CODE_OK, []*wire.Operation{install}},
		{wire.Code_CODE_STALE_DATA_KEY, []*wire.Operation{install}},
	} {
		requests, expected = append(requests, f.signTransaction(f.owner, step.operations...)), append(expected, step.code)
	}
	for _, result := range f.executeBlock(requests...) {
		actual = append(actual, result.Code)
	}
	require.Equal(t, expected, actual)
}

// buildOldQueries returns a multi-get and a query for commitments, each with MaxMultiGetCount entries, at a point
// for which the access cache is no longer valid.
func (f *fixture) buildOldQueries(namespaceCount int) []*wire.Query {
	f.createLargeNamespaces(namespaceCount)
	head, multiGet, commitments := f.machine.GetHead(), &wire.MultiGetQuery{}, &wire.CommitmentsQuery{}
	f.applyOperations(buildCreateNamespace("org1/later"))
	for index := range wire.MaxMultiGetCount {
		name := fmt.Sprint("org1/large-", index%namespaceCount)
		multiGet.Gets = append(multiGet.Gets, &wire.GetQuery{Key: name + "/key"})
		commitments.Namespaces, commitments.Versions = append(commitments.Namespaces, name), append(commitments.Versions, 1)
	}
	point := &wire.LogPoint{Sequence: head.Sequence, TimeNs: head.Time}
	return []*wire.Query{{Kind: &wire.Query_MultiGet{MultiGet: multiGet}, Point: point}, {Kind: &wire.Query_Commitments{Commitments: commitments}, Point: point}}
}

func TestQueryDecodesLargeNamespacesOnceAndOnlySoMany(t *testing.T) {
	for namespaceCount, expected := range map[int]wire.Code{2: wire.Code_CODE_OK, 24: wire.Code_CODE_LIMIT_EXCEEDED} {
		f := newFixture(t)
		for _, query := range f.buildOldQueries(namespaceCount) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			answer, err := f.machine.Read(f.owner.Identity, query, mvcc.Latest)
			runtime.ReadMemStats(&after)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(wire.MaxMultiGetCount*largeNamespaceBytes))
			require.NoError(t, err)
			result, err := wire.DecodeQueryResult(answer.Result)
			require.NoError(t, err)
			require.Equal(t, expected, result.Code)
		}
	}
}

func TestDecodingOfManyMediumNamespacesIsLimited(t *testing.T) {
	const namespaceCount, blockCount = 300, 32 // 121 units of work each.
	f := newFixture(t)
	commitments, conditions := &wire.CommitmentsQuery{}, []*wire.Operation{}
	for namespaceIndex := range namespaceCount {
		name := fmt.Sprint("org1/medium-", namespaceIndex)
		f.applyInBatches(1+blockCount, 1+blockCount, func(index int) *wire.Operation {
			if index == 0 {
				return buildCreateNamespace(name)
			}
			block := buildSetBlock(fmt.Sprintf("spiffe://org1.example/%0200d/%0200d", 0, index), true)
			block.GetSetBlock().Namespace = name
			return block
		})
		commitments.Namespaces, commitments.Versions = append(commitments.Namespaces, name), append(commitments.Versions, 1)
		conditions = append(conditions, wrapCondition(&wire.Condition{Key: name + "/key"}))
	}
	result, _ := f.readAt(f.issueKey(1, pki.RoleWorkload, "ungranted"), &wire.Query{Kind: &wire.Query_Commitments{Commitments: commitments}}, mvcc.Latest)
	actual := []wire.Code{result.Code, f.executeBlock(f.signTransaction(f.owner, conditions...))[0].Code}
	require.Equal(t, []wire.Code{wire.Code_CODE_LIMIT_EXCEEDED, wire.Code_CODE_TOO_MUCH_WORK}, actual)
	f.applyOperations(conditions[:namespaceCount/2]...)
}
