package state

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestDigestCacheDistinguishesKeysWithEqualSlot(t *testing.T) {
	require.EqualValues(t, 128, unsafe.Sizeof(digestSlot{}))
	inline, long := strings.Repeat("k", maxInlineKeyBytes), strings.Repeat("k", wire.MaxKeyBytes-1)
	var hashed slotKey
	hashed.setKey(long)
	keys := []string{"", "k", "k\x00", inline, inline + "k", long, long + "k", string(hashed.bytes[:])}
	for _, cachedKey := range keys {
		cache := &digestCache{slots: make([]digestSlot, 1)}
		_, isCached := cache.findDigest(cachedKey, 1)
		require.False(t, isCached)
		cache.addDigest(cachedKey, 1, keyDigest{changeSequence: 1})
		for _, key := range keys {
			_, isCached := cache.findDigest(key, 1)
			require.Equal(t, key == cachedKey, isCached, "cached_key=%q key=%q", cachedKey, key)
		}
		cache.invalidateKey(cachedKey, 2)
		_, isCached = cache.findDigest(cachedKey, 2)
		require.False(t, isCached)
	}
}

func TestConcurrentlyAddedDigestEntriesAreDistinct(t *testing.T) {
	cache := growDigestCache(nil, newFixture(t).machine.GetDatabase(), 0)
	keys := map[*digestSlot]string{}
	for index := 0; len(keys) < len(cache.slots); index++ {
		keys[cache.getSlot(fmt.Sprint(index))] = fmt.Sprint(index)
	}
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() { cache.addDigest(key, 1, keyDigest{digest: wire.ComputeDigest("test", []byte(key))}) })
	}
	writers.Wait()
	for _, key := range keys {
		actual, _ := cache.findDigest(key, 1)
		require.Equal(t, wire.ComputeDigest("test", []byte(key)), actual.digest)
	}
}
