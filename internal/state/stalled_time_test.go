package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// newLowWorkQuotaFixture gives org1 a rate at which 80 units of work take one block's credit.
func newLowWorkQuotaFixture(t *testing.T) *fixture {
	f := newGovernanceFixture(t, 4)
	f.decide(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: "org1", Quota: &wire.Quota{MaxWorkPerSecond: minWorkPerSecond}}}})
	return f
}

func (f *fixture) signGrantChange(index int) *operation.Request {
	grant := &wire.Grant{Principal: org2Prefix, CanRead: true, CanWrite: index%2 == 0}
	return f.signTransaction(f.owner, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: testNamespace, Grant: grant}}})
}

func TestBlocksRefillWorkQuotaWhileLogTimeStands(t *testing.T) {
	f := newLowWorkQuotaFixture(t)
	for index := range 1000 {
		f.requireResult(wire.Code_CODE_OK, f.signGrantChange(index))
	}
	usage, err := readLatest(f.machine, func(state *stateView) (*wire.UsageRecord, error) { return state.loadUsage("org1"), nil })
	require.NoError(t, err)
	require.Greater(t, usage.OperatorRefillTimeNs, f.now.Add(workBurstDuration).UnixNano(), "the load must exceed the burst")
}

func TestCreditOfBlocksEndsAtTwiceTheSkew(t *testing.T) {
	f := newLowWorkQuotaFixture(t)
	limit := workBurstDuration + 2*time.Duration(f.Genesis.Message.Parameters.MaxClockSkewNs)
	meter := transactionMeter{
		executor:     &executor{recordReader: recordReader{rules: rules.Current}, parameters: f.Genesis.Message.Parameters, head: &wire.HeadRecord{Sequence: 1 << 60}},
		refillTimeNs: new(int64(time.Hour)), credit: new(&wire.WorkCredit{}),
	}
	require.EqualValues(t, limit-workBurstDuration, meter.computeCredit())
	*meter.refillTimeNs = 0
	require.Zero(t, meter.computeCredit())
}

func TestCompanyInDebtLocksOutMemberOncePerBlock(t *testing.T) {
	f := newLowWorkQuotaFixture(t)
	f.applyOperations(buildUnusedRevocations("unused", 250)...)
	f.requireWrite(wire.Code_CODE_RATE_LIMITED, f.owner, buildDelete(testKey))
	results := f.executeBlock(f.signRevokeKey(f.owner, 1, f.getKeys(1).ActiveKey), f.signRevokeKey(f.owner, 2, f.getKeys(2).ActiveKey))
	require.Equal(t, fmt.Sprint(wire.Code_CODE_OK, wire.Code_CODE_RATE_LIMITED), fmt.Sprint(results[0].Code, results[1].Code))
	f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 0, &wire.Suspend{Member: 1, DecisionCounter: 1})
}

func TestLeapWithinReachOfLiarDelaysNoExpiryChange(t *testing.T) {
	f := newFixture(t)
	f.stepClock(56 * time.Second)
	f.putExpiringValue(time.Second)
	f.advanceTime(time.Second)
	require.Equal(t, []wire.ChangeKind{wire.ChangeKind_CHANGE_KIND_EXPIRE}, f.listChangeKinds(testKey, f.machine.GetHead().Sequence))
}

// The blocks are 100 ms apart, so the load is within the quota. Log time does not show that.
func TestFullWorkQuotaIsAvailableWhileLogTimeStands(t *testing.T) {
	f := newLowWorkQuotaFixture(t)
	var code wire.Code
	for index := range 30 {
		code = f.executeBlock(f.signTransaction(f.owner, buildUnusedRevocations(fmt.Sprint("unused", index, "-"), 10)...))[0].Code
	}
	knownbugtest.ExpectFailure(t, `expected: 1 actual : 11$`, func(t require.TestingT) {
		require.Equal(t, wire.Code_CODE_OK, code)
	})
}
