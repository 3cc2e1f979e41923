package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
