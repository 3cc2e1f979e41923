package generational

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntrySurvivesExactlyOneRotation(t *testing.T) {
	var cache Map[int, int]
	for key := range 4 {
		cache.RotateGenerations()
		cache.SetValue(key, key)
		for earlierKey := range key + 1 {
			_, isPresent := cache.GetValue(earlierKey)
			require.Equal(t, earlierKey >= key-1, isPresent)
		}
		require.Equal(t, 1, cache.CountCurrentEntries())
		require.Equal(t, min(key+1, 2), cache.CountEntries())
	}
}

func TestKeyInBothGenerationsHasItsLastValueUntilDeleted(t *testing.T) {
	var cache Map[string, int]
	cache.SetValue("key", 1)
	cache.RotateGenerations()
	cache.SetValue("key", 2)
	value, _ := cache.GetValue("key")
	require.Equal(t, 2, value)
	cache.DeleteKey("key")
	_, isPresent := cache.GetValue("key")
	require.False(t, isPresent)
}
