package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) readVersion(number uint64) *wire.VersionMetadata {
	result, _ := f.readAt(f.owner, buildGet(testKey, number), mvcc.Latest)
	return result.Value.Version
}

func TestExpiryOfOriginalRulesKeepsItsKind(t *testing.T) {
	const lifetime = time.Hour
	putDefault := func(f *fixture) { f.applyOperations(buildSetLifetime(testKey, lifetime), buildPut(testKey, "x")) }
	for name, test := range map[string]struct {
		writeKey  func(f *fixture)
		isDefault bool
	}{
		"default": {putDefault, true},
		"setting changed": {func(f *fixture) {
			putDefault(f)
			f.advanceTime(7)
			f.applyOperations(buildSetLifetime(testKey, 0))
		}, true},
		"undeleted": {func(f *fixture) {
			putDefault(f)
			f.advanceTime(7)
			f.applyOperations(buildDelete(testKey), buildUndelete(testKey))
		}, true},
		"undeleted, then changed": {func(f *fixture) {
			putDefault(f)
			f.advanceTime(7)
			f.applyOperations(buildDelete(testKey), buildUndelete(testKey))
			f.advanceTime(7)
			f.applyOperations(buildSetLifetime(testKey, lifetime))
		}, true},
		"explicit": {func(f *fixture) {
			put := f.buildExpiringPut(testKey, lifetime)
			f.advanceTime(7)
			f.applyOperations(buildSetLifetime(testKey, lifetime), put)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newFirstReleaseFixture(t)
			f.rules, f.now = rules.Revision0, f.now.Add(123_456_789)
			f.installDataKey(f.owner, testNamespace)
			test.writeKey(f)
			f.rules = rules.Current
			f.advanceTime(time.Millisecond)
			require.Equal(t, test.isDefault, f.readVersion(1).HasDefaultExpiry)
			f.applyOperations(buildPut(testKey, "y"), buildSetLifetime(testKey, time.Minute))
			require.Equal(t, test.isDefault, f.readVersion(1).HasDefaultExpiry)
			f.applyOperations(buildDelete(testKey, 1), buildUndelete(testKey, 1))
			require.Equal(t, test.isDefault, f.readVersion(1).DeletionTimeNs == f.now.Add(time.Minute).UnixNano())
		})
	}
}

func TestExplicitExpiryOfRevision1StaysExplicitAfterLaterChange(t *testing.T) {
	f := newFixture(t)
	f.rules = rules.Revision1
	f.applyOperations(buildSetLifetime(testKey, time.Minute), f.buildExpiringPut(testKey, 2*time.Minute+7))
	f.advanceTime(90 * time.Second)
	f.applyOperations(buildPut(testKey, "y"))
	require.False(t, f.readVersion(1).HasDefaultExpiry)
}

func TestExplicitExpiryThatEqualsTheSettingStaysExplicit(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildSetLifetime(testKey, time.Hour), f.buildExpiringPut(testKey, time.Hour))
	require.False(t, f.readVersion(0).HasDefaultExpiry)
}

func TestStatedDefaultExpiryIsRestartedAndPurgesNothing(t *testing.T) {
	f := newFixture(t)
	put := f.buildExpiringPut(testKey, time.Minute)
	put.GetPut().HasDefaultExpiry, put.GetPut().ImportId = true, 7
	f.applyOperations(put)
	require.True(t, f.readVersion(0).HasDefaultExpiry)
	f.requireExpiryAfter(time.Minute)
	f.advanceTime(2 * expiredKeyRetention)
	require.EqualValues(t, 7, f.readVersion(0).ImportId)

	f.owner = f.issueKey(0, f.owner.Identity.Role, "later")
	selection := &wire.VersionSelection{Key: testKey, DefaultExpiryNs: new(int64(0)), ImportId: 8}
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, &wire.Operation{Kind: &wire.Operation_Delete{Delete: selection}})
	f.applyOperations(buildSetLifetime(testKey, time.Hour), &wire.Operation{Kind: &wire.Operation_Undelete{Undelete: selection}})
	require.Zero(t, f.readVersion(0).DeletionTimeNs)
	require.EqualValues(t, 8, f.readVersion(0).ImportId)

	f.applyOperations(buildUndelete(testKey)) // The version is not deleted, and gets the key's setting.
	require.Zero(t, f.readVersion(0).ImportId)
	f.requireExpiryAfter(time.Hour)
}

func TestConditionOnValueOfEarlierVersion(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, "x"), buildPut(testKey, "y"), f.buildExpiringPut(testKey, 0), buildPut(testKey, "z"), buildDestroy(testKey, 2))
	for index, hasValue := range []bool{true, true, false, false, true, false} {
		f.applyOperations(wrapCondition(&wire.Condition{Key: testKey, Version: uint64(index), HasValue: &hasValue}))
		f.requireWrite(wire.Code_CODE_CONFLICT, f.owner, wrapCondition(&wire.Condition{Key: testKey, Version: uint64(index), HasValue: new(!hasValue)}))
	}
}

func TestRequiredCASReportsCurrentVersion(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, "x"), wrapUpdate(&wire.UpdateMetadata{Key: testKey, CasRequired: new(true)}))
	result := f.requireWrite(wire.Code_CODE_CAS_REQUIRED, f.owner, buildPut(testKey, "y"))
	require.Len(t, result.Operations, 1)
	require.EqualValues(t, 1, result.Operations[0].Version)
}

func TestStartOfChangesReportsExpiriesThatTheLogLacks(t *testing.T) {
	f := newFixture(t)
	readDueTime := func() int64 {
		return f.readAsOwner(&wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: testPrefix, IsStart: true}}}).Changes.DueTimerTimeNs
	}
	f.applyOperations(f.buildExpiringPut(testKey, -time.Second))
	require.Equal(t, f.now.Add(-time.Second).UnixNano(), readDueTime())
	f.executeBlock()
	require.Zero(t, readDueTime())
}
