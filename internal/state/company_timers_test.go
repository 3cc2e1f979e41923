package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const otherKey = "org2/default/password"

// expireBesideBacklog lets 10,000 versions of org1 expire just before otherKey, and returns the number of otherKey's
// changes in the block of those expiries, and the time of org2's first overdue timer.
func (f *fixture) expireBesideBacklog() (changeCount int, dueTimeNs int64) {
	operator, expiryTime := f.Companies[1].Operator, f.now.Add(time.Minute)
	f.applyInBatches(10_000, 500, func(index int) *wire.Operation {
		return f.buildExpiringPut(buildIndexedKey(index), expiryTime.Sub(f.now)-time.Second)
	})
	f.installDataKey(operator, "org2/default")
	sequence := f.requireWrite(wire.Code_CODE_OK, operator, f.buildExpiringPut(otherKey, expiryTime.Sub(f.now))).Sequence
	f.advanceTime(time.Minute)
	require.Less(f, f.countRecords(tableExpired), 5000, "expected a backlog")
	query := buildChangesQuery(otherKey, &wire.ChangeCursor{Sequence: sequence + 1}, 0)
	changeCount = int(f.requireRead(wire.Code_CODE_OK, operator, query).Changes.ChangeCount)
	query.GetChanges().IsStart = true
	return changeCount, f.requireRead(wire.Code_CODE_OK, operator, query).Changes.DueTimerTimeNs
}

func TestExpiryIsLoggedBesideBacklogOfAnotherCompany(t *testing.T) {
	f := newFixture(t)
	changeCount, dueTimeNs := f.expireBesideBacklog()
	require.Equal(t, 1, changeCount)
	require.Zero(t, dueTimeNs, "an incremental snapshot of org2 would read every key")
	for blockCount := 0; f.machine.GetNextTimerTime() <= f.now.UnixNano(); blockCount++ {
		require.Less(t, blockCount, 10)
		f.executeBlock()
	}
	require.Equal(t, 10_001, f.countRecords(tableExpired))
}

func TestExpiryIsLoggedBesideBacklogOfAnotherCompanyUnderProtocolVersion1(t *testing.T) {
	changeCount, _ := newBaseFixture(t).expireBesideBacklog()
	knownbugtest.ExpectFailure(t, "expected: 1 actual : 0", func(t require.TestingT) { require.Equal(t, 1, changeCount) })
}

func TestExpiryIsLoggedBesideBacklogOfSameCompany(t *testing.T) {
	const key = "org1/other/password"
	f := newFixture(t)
	expiryTime := f.now.Add(time.Minute)
	f.applyInBatches(10_000, 500, func(index int) *wire.Operation {
		return f.buildExpiringPut(buildIndexedKey(index), expiryTime.Sub(f.now)-time.Second)
	})
	f.applyOperations(buildCreateNamespace("org1/other"))
	f.installDataKey(f.owner, "org1/other")
	sequence := f.applyOperations(f.buildExpiringPut(key, expiryTime.Sub(f.now))).Sequence
	f.advanceTime(time.Minute)
	kinds := f.listChangeKinds(key, sequence+1)
	for range 10 {
		f.executeBlock()
	}
	require.Len(t, f.listChangeKinds(key, sequence+1), 1)
	knownbugtest.ExpectFailure(t, `should have 1 item.*but has 0`, func(t require.TestingT) { require.Len(t, kinds, 1) })
}

func TestCompaniesShareOneBudgetOfTimers(t *testing.T) {
	const keyCount = 3000
	f := newFixture(t)
	for member, company := range f.Companies[:3] {
		if member > 0 {
			f.installDataKey(company.Operator, company.Name+"/default")
		}
		for first := 0; first < keyCount; first += 500 {
			f.requireWrite(wire.Code_CODE_OK, company.Operator, buildOperations(500, func(index int) *wire.Operation {
				return f.buildExpiringPut(fmt.Sprint(company.Name, "/default/", first+index), time.Minute)
			})...)
		}
	}
	f.advanceTime(time.Minute)
	counts := map[string]int{}
	for _, key := range f.listStoredKeys(tableExpired) {
		company, _, _ := strings.Cut(key[timerKindOffset+1+numberSize:], "/")
		counts[company]++
	}
	require.Len(t, counts, 3)
	for _, count := range counts {
		require.InDelta(t, counts["org1"], count, 2)
		require.LessOrEqual(t, count, maxBackgroundWork/3/3+1, "each expiry takes 3 units of a third of the budget")
	}
}

func (f *fixture) listStoredKeys(table byte) []string {
	keys, err := readLatest(f.machine, func(state *stateView) (keys []string, err error) {
		state.scanRange([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		})
		return keys, nil
	})
	require.NoError(f, err)
	return keys
}

func TestTimersFromBeforeSwitchFireAndCanBeCanceled(t *testing.T) {
	f := newBaseFixture(t)
	f.applyOperations(f.buildExpiringPut(testKey, time.Minute), f.buildExpiringPut(testKey+"2", time.Minute))
	require.Zero(t, f.countRecords(firstCompanyTimerTable))
	f.rules = rules.Current
	f.applyOperations(f.buildExpiringPut(testKey+"3", time.Minute), f.buildExpiringPut(testKey+"4", time.Minute))
	sequence := f.applyOperations(buildDelete(testKey+"2"), buildDelete(testKey+"4")).Sequence
	f.advanceTime(time.Minute)
	for suffix, expectedCount := range map[string]int{"": 1, "2": 0, "3": 1, "4": 0} {
		require.Len(t, f.listChangeKinds(testKey+suffix, sequence+1), expectedCount, "suffix=%q", suffix)
	}
}

func TestO8CorrectionReportsUnloggedExpiriesOfCompanyTable(t *testing.T) {
	const keyCount = 8000
	f := newFixture(t)
	f.applyInBatches(keyCount, 500, func(index int) *wire.Operation {
		return f.buildExpiringPut(buildIndexedKey(index), time.Hour)
	})
	f.leapTime(year)
	sequence := f.machine.GetHead().Sequence
	require.Less(t, f.countRecords(tableExpired), keyCount, "expected a backlog")
	f.leapTime(-year)
	for range 10 {
		f.executeBlock()
	}
	expected := []wire.ChangeKind{wire.ChangeKind_CHANGE_KIND_UNDELETE}
	require.Equal(t, expected, f.listChangeKinds(buildIndexedKey(keyCount-1), sequence+1))
}
