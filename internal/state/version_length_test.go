package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPruningByListedLengthsFreesUsageBlobsAndTimers(t *testing.T) {
	for _, maxVersions := range []uint32{1, wire.DefaultMaxVersions, maxVersionLengthCount + 1, maxVersionLengthCount + 2} {
		f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
		initial := f.readQuota()
		f.applyOperations(wrapUpdate(&wire.UpdateMetadata{Key: testKey, MaxVersions: &maxVersions}))
		for version := uint64(1); version <= 200; version++ {
			put := &wire.Put{Key: testKey, Ciphertext: make([]byte, 1+random.IntN(maxInlineBytes*5/4)), DataKeyVersion: 1}
			if random.IntN(5) == 0 {
				put.ExpiresAtNs = f.now.Add(time.Hour).UnixNano()
			}
			f.applyOperations(wrapPut(put))
			if version%50 == 0 {
				f.applyOperations(buildDestroy(testKey, version-3))
			}
		}
		f.applyOperations(buildPurge(testKey))
		require.Equal(t, initial.ByteCount, f.readQuota().ByteCount, "maxVersions=%d", maxVersions)
		require.Zero(t, f.countRecords(tableVersion)+f.countRecords(tableBlob))
		for _, key := range append(f.listStoredKeys(tableTimer), f.listStoredKeys(firstCompanyTimerTable)...) {
			require.NotEqualValues(t, timerExpiry, key[timerKindOffset])
		}
	}
}
