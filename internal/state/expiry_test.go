package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) buildExpiringPut(key string, lifetime time.Duration) *wire.Operation {
	return wrapPut(&wire.Put{Key: key, Ciphertext: []byte("x"), DataKeyVersion: 1, ExpiresAtNs: f.now.Add(lifetime).UnixNano()})
}

func buildSetLifetime(key string, lifetime time.Duration) *wire.Operation {
	return wrapUpdate(&wire.UpdateMetadata{Key: key, DeleteVersionAfterNs: new(int64(lifetime))})
}

// requireExpiryAfter expects that testKey has a value for exactly that much longer.
func (f *fixture) requireExpiryAfter(lifetime time.Duration) {
	f.Helper()
	f.advanceTime(lifetime - 1)
	f.readAsOwner(buildGet(testKey, 0))
	f.advanceTime(1)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 0))
}

func TestUndeleteKeepsExplicitExpiry(t *testing.T) {
	for _, defaultLifetime := range []time.Duration{0, time.Second, time.Hour} {
		f := newFixture(t)
		f.applyOperations(buildSetLifetime(testKey, defaultLifetime), f.buildExpiringPut(testKey, time.Minute))
		require.True(t, f.applyOperations(buildUndelete(testKey)).Operations[0].IsUnchanged)
		f.applyOperations(buildDelete(testKey), buildUndelete(testKey), buildDelete(testKey))
		f.advanceTime(time.Second)
		f.applyOperations(buildUndelete(testKey))
		f.requireExpiryAfter(time.Minute - time.Second)
	}
}

func TestUndeleteRestartsPendingDefaultExpiry(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildSetLifetime(testKey, time.Minute), buildPut(testKey, "x"))
	f.advanceTime(time.Second)
	require.False(t, f.applyOperations(buildUndelete(testKey)).Operations[0].IsUnchanged)
	f.requireExpiryAfter(time.Minute)

	f.applyOperations(buildPut(testKey, "y"), buildSetLifetime(testKey, 0), buildUndelete(testKey))
	f.advanceTime(time.Hour)
	require.Zero(t, f.readAsOwner(buildGet(testKey, 0)).Value.Version.DeletionTimeNs)
}

func TestExpiredTemporaryKeyIsPurgedAndFreesItsQuota(t *testing.T) {
	f := newFixture(t)
	initial := f.readQuota()
	f.applyOperations(f.buildExpiringPut(testKey, time.Hour), f.buildExpiringPut(testKey, time.Minute))
	f.advanceTime(time.Hour + expiredKeyRetention - 1)
	require.Len(t, f.readAsOwner(buildMetadataQuery(testKey)).Metadata.Versions, 2)
	f.advanceTime(1)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildMetadataQuery(testKey))
	require.True(t, initial.EqualVT(f.readQuota()), "expected %v, got %v", initial, f.readQuota())
	f.advanceTime(tombstoneRetention)
	require.Zero(t, f.countRecords(tableKey))
	require.EqualValues(t, 3, f.applyOperations(buildPut(testKey, "x")).Operations[0].Version)
}

func TestKeyThatIsMeantToLastIsNeverPurged(t *testing.T) {
	for name, writeKey := range map[string]func(f *fixture){
		"earlier put without an expiry": func(f *fixture) { f.applyOperations(buildPut(testKey, "x"), f.buildExpiringPut(testKey, 0)) },
		"later put without an expiry":   func(f *fixture) { f.applyOperations(f.buildExpiringPut(testKey, 0), buildPut(testKey, "x")) },
		"earlier settings":              func(f *fixture) { f.applyOperations(buildSetLifetime(testKey, 1), f.buildExpiringPut(testKey, 0)) },
		"later settings":                func(f *fixture) { f.applyOperations(f.buildExpiringPut(testKey, 0), buildSetLifetime(testKey, 0)) },
		"undelete after the expiry":     func(f *fixture) { f.applyOperations(f.buildExpiringPut(testKey, 0), buildUndelete(testKey)) },
		"created again after a purge": func(f *fixture) {
			f.applyOperations(f.buildExpiringPut(testKey, 0), buildPurge(testKey), buildPut(testKey, "x"))
		},
		"put under the original rules": func(f *fixture) {
			f.rules = rules.Revision0
			f.applyOperations(f.buildExpiringPut(testKey, 0))
			f.rules = rules.Current
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			writeKey(f)
			f.advanceTime(2 * expiredKeyRetention)
			f.readAsOwner(buildMetadataQuery(testKey))
		})
	}
}

func TestChangeConditionFailsBeforeLaggingExpiryTimerFires(t *testing.T) {
	const currentKey, earlierKey, lastingKey = testKey + "-current", testKey + "-earlier", testKey + "-lasting"
	f := newFixture(t)
	for index := range 3 * maxTimerWorkPerBlock / wire.MaxOperationCount {
		var operations []*wire.Operation
		for offset := range wire.MaxOperationCount {
			operations = append(operations, f.buildExpiringPut(fmt.Sprintf("%s-%d-%d", testKey, index, offset), 30*time.Second))
		}
		f.applyOperations(operations...)
	}
	result := f.applyOperations(f.buildExpiringPut(currentKey, 31*time.Second), f.buildExpiringPut(earlierKey, 31*time.Second), buildPut(earlierKey, "x"), f.buildExpiringPut(lastingKey, time.Hour))
	f.now = f.now.Add(40 * time.Second)
	var requests []*operation.Request
	for _, key := range []string{currentKey, earlierKey, lastingKey} {
		condition := &wire.Condition{Key: key, ExpectedChange: &wire.LastChange{Sequence: result.Sequence, Index: result.Index}}
		requests = append(requests, f.signTransaction(f.owner, &wire.Operation{Kind: &wire.Operation_Condition{Condition: condition}}))
	}
	var codes []wire.Code
	for _, result := range f.executeBlock(requests...) {
		codes = append(codes, result.Code)
	}
	require.Equal(t, []wire.Code{wire.Code_CODE_CONFLICT, wire.Code_CODE_CONFLICT, wire.Code_CODE_OK}, codes)
}
