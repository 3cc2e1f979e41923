package state

import (
	"fmt"
	"hash/maphash"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func findCollidingKeys(cache *digestCache) (first, second string) {
	keys := map[[2]any]string{}
	for {
		key := fmt.Sprint(len(keys))
		slot, keyTag := cache.getSlot(maphash.String(hashSeed, key))
		if earlier, isPresent := keys[[2]any{slot, keyTag}]; isPresent {
			return earlier, key
		}
		keys[[2]any{slot, keyTag}] = key
	}
}

func TestDigestCacheDistinguishesKeysWithEqualSlotAndTag(t *testing.T) {
	cache := growDigestCache(nil, newFixture(t).machine.GetDatabase(), 0)
	first, second := findCollidingKeys(cache)
	cache.addDigest(first, 1, wire.Digest{1}, 1)
	for key, expected := range map[string]bool{first: true, second: false} {
		_, _, isCached := cache.findDigest(key, 1)
		require.Equal(t, expected, isCached)
	}
}

func TestConcurrentlyAllocatedDigestEntriesAreDistinct(t *testing.T) {
	cache := growDigestCache(nil, newFixture(t).machine.GetDatabase(), 0)
	keys := map[*digestSlot]string{}
	for index := 0; len(keys) < len(cache.slots); index++ {
		slot, _ := cache.getSlot(maphash.String(hashSeed, fmt.Sprint(index)))
		keys[slot] = fmt.Sprint(index)
	}
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() { cache.addDigest(key, 1, wire.ComputeDigest("test", []byte(key)), 1) })
	}
	writers.Wait()
	for _, key := range keys {
		actual, _, _ := cache.findDigest(key, 1)
		require.Equal(t, wire.ComputeDigest("test", []byte(key)), actual)
	}
}
