package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const year = 365 * 24 * time.Hour

func (f *fixture) listChangeKinds(key string, sequence uint64) (kinds []wire.ChangeKind) {
	for _, change := range f.listAllChanges(key, sequence) {
		kinds = append(kinds, change.Kind)
	}
	return kinds
}

func TestO8LongClockStepNeitherPurgesNorExpiresForGood(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildExpiringPut(testKey, 3*expiredKeyRetention))
	f.leapTime(year)
	f.applyOperations(f.buildExpiringPut(testKey, time.Minute))
	f.advanceTime(2 * expiredKeyRetention)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 1))

	f.leapTime(-year)
	f.readAsOwner(buildGet(testKey, 1))
	require.Zero(t, f.countRecords(tableExpired))
	f.advanceTime(expiredKeyRetention)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 1))
}

func TestO8PurgeFollowsRunningTimeAfterOutage(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildExpiringPut(testKey, time.Hour), f.buildExpiringPut(testKey+"2", time.Hour))
	f.leapTime(2 * expiredKeyRetention)
	f.applyOperations(buildUndelete(testKey + "2")) // It cancels a purge whose timer is deferred.
	f.advanceTime(time.Hour + expiredKeyRetention - 1)
	f.readAsOwner(buildMetadataQuery(testKey))
	f.advanceTime(1)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildMetadataQuery(testKey))
	f.readAsOwner(buildGet(testKey+"2", 0))
	f.advanceTime(tombstoneRetention)
	require.Equal(t, []int{1, 0, 0}, []int{f.countRecords(tableKey), f.countRecords(tableDeferredTimer), f.countRecords(tableExpired)})
}

func TestO8OnlyDeleteDuringClockStepMakesExpiryPermanent(t *testing.T) {
	for name, test := range map[string]struct {
		operation *wire.Operation
		expected  wire.Code
	}{
		"put":      {buildPut(testKey, "later"), wire.Code_CODE_OK},
		"metadata": {buildSetLifetime(testKey, 0), wire.Code_CODE_OK},
		"delete":   {buildDelete(testKey), wire.Code_CODE_NOT_FOUND},
		"destroy":  {buildDestroy(testKey), wire.Code_CODE_NOT_FOUND},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.putExpiringValue(time.Minute)
			f.stepClock(time.Hour)
			f.applyOperations(test.operation)
			f.stepClock(-time.Hour)
			f.requireRead(test.expected, f.owner, buildGet(testKey, 1))
		})
	}
}

// The timers of one block do not reach every key, so some expiries never enter the change log.
func TestO8WatcherSeesEveryValueReturn(t *testing.T) {
	const keyCount = maxTimerWorkPerBlock + 100
	f := newFixture(t)
	f.applyInBatches(keyCount, 512, func(index int) *wire.Operation { return f.buildExpiringPut(buildIndexedKey(index), time.Minute) })
	sequence, lastKey := f.machine.GetHead().Sequence+1, buildIndexedKey(keyCount-1)
	f.now = f.now.Add(time.Hour)
	f.applyOperations(buildSetLifetime(lastKey, 0)) // It saves the version as expired, ahead of its timer.
	f.leapTime(-time.Hour)
	for f.machine.GetNextTimerTime() <= f.now.UnixNano() {
		f.executeBlock()
	}
	require.Len(t, f.listAllPages(&wire.ListQuery{Prefix: testPrefix}), keyCount)
	require.Equal(t, []wire.ChangeKind{wire.ChangeKind_CHANGE_KIND_EXPIRE, wire.ChangeKind_CHANGE_KIND_UNDELETE}, f.listChangeKinds(buildIndexedKey(0), sequence))
	require.Equal(t, []wire.ChangeKind{wire.ChangeKind_CHANGE_KIND_UNDELETE}, f.listChangeKinds(buildIndexedKey(keyCount-2), sequence))
	require.Equal(t, []wire.ChangeKind{wire.ChangeKind_CHANGE_KIND_METADATA, wire.ChangeKind_CHANGE_KIND_UNDELETE}, f.listChangeKinds(lastKey, sequence))
}

func TestO8WritesResumeAtOnceAfterLongClockStep(t *testing.T) {
	f := newFixture(t)
	f.leapTime(time.Hour)
	during := f.signTransaction(f.owner, buildPut(testKey, "during"))
	f.requireResult(wire.Code_CODE_OK, during)
	f.advanceTime(time.Hour)
	f.leapTime(-time.Hour)

	require.Equal(t, wire.Code_CODE_PAST_DEADLINE, f.executeBlock(during)[0].Code, "P3 violated: a replayed request executed again")
	rewindSequence := f.readAsOwner(buildStatusQuery()).RewindSequence
	after := f.signVariant(f.owner, f.signTransaction(f.owner, buildPut(testKey, "after")), func(body *wire.RequestBody) {
		body.DeadlineNs, body.RewindSequence = during.Body.DeadlineNs, rewindSequence
	})
	f.requireResult(wire.Code_CODE_OK, after)
	f.requireResult(wire.Code_CODE_OK, f.signRotation(1))

	f.advanceTime(time.Hour)
	f.leapTime(-time.Hour)
	require.Equal(t, wire.Code_CODE_PAST_DEADLINE, f.executeBlock(after)[0].Code, "P3 violated: a request executed again after a second correction")
}

func TestOutageDoesNotCountTowardRetentionOfChanges(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, "x"), buildPurge(testKey))
	sequence := f.machine.GetHead().Sequence
	f.leapTime(time.Hour)
	f.advanceTime(changeLogRetention - 1)
	require.Len(t, f.listChangeKinds(testKey, sequence), 2)
	f.advanceTime(1)
	f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, f.owner, buildChangesQuery(testKey, &wire.ChangeCursor{Sequence: sequence}, 0))
	require.Zero(t, f.countRecords(tableKey)+f.countRecords(tableChange))
}

func TestUpgradeDuringProbationKeepsStepReversible(t *testing.T) {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{}), mvcc.NewMemoryStore())
	f.rules = rules.Revision1
	f.installDataKey(f.owner, testNamespace)
	f.putExpiringValue(time.Hour)
	f.stepClock(year)
	require.EqualValues(t, year, f.machine.latest.Load().record.TimerLagNs)
	f.rules = rules.Current
	f.advanceTime(2 * ClockStepProbation)
	f.leapTime(-year)
	f.readAsOwner(buildGet(testKey, 0))
}

func TestDeleteOfExpiredVersionChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.putExpiringValue(time.Second)
	f.advanceTime(time.Second)
	expected := f.readAsOwner(buildMetadataQuery(testKey))
	f.advanceTime(time.Second)
	require.True(t, f.applyOperations(buildDelete(testKey)).Operations[0].IsUnchanged)
	require.Equal(t, expected, f.readAsOwner(buildMetadataQuery(testKey)))
}

func TestO8DeleteAheadOfExpiryTimerOutlastsCorrection(t *testing.T) {
	f := newFixture(t)
	f.leapTime(time.Hour)
	f.applyOperations(f.buildExpiringPut(testKey, -time.Minute), buildDelete(testKey))
	f.leapTime(-time.Hour)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 0))
}

func TestO8UndeleteAfterCorrectionKeepsExplicitExpiry(t *testing.T) {
	f := newFixture(t)
	f.putExpiringValue(time.Minute)
	f.stepClock(time.Hour)
	f.applyOperations(buildDelete(testKey))
	f.stepClock(-time.Hour)
	f.applyOperations(buildUndelete(testKey, 1))
	f.requireRead(wire.Code_CODE_OK, f.owner, buildGet(testKey, 1))
	f.advanceTime(time.Minute)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 1))
}
