package keyindex

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawKey returns keys that are empty, are prefixes of each other, end in zero bytes, tie in their
// abbreviations and need two-byte lengths.
func drawKey(random *rand.Rand) string {
	key := []string{"", "a", "a/long/shared/prefix/", "b\x00\x00", strings.Repeat("c", 200)}[random.IntN(5)]
	for range random.IntN(7) {
		key += []string{"\x00", "x", "y", "\xff", "same-ten-bytes"}[random.IntN(5)]
	}
	return key
}

func requireEqualContent(t *testing.T, random *rand.Rand, expected map[string][]byte, tree Tree) {
	keys := slices.Sorted(maps.Keys(expected))
	for _, key := range keys {
		if !bytes.Equal(expected[key], tree.Get([]byte(key))) {
			require.FailNow(t, "wrong value", "key=%q", key)
		}
	}
	for attempt := range 10 {
		start, end := drawKey(random), []byte(drawKey(random))
		tree.Prefetch([][]byte{[]byte(start), end, nil})
		require.Equal(t, expected[start], tree.Get([]byte(start)))
		if attempt == 0 {
			start, end = "", nil
		}
		var actualKeys []string
		tree.Scan([]byte(start), end, func(key, value []byte) bool {
			actualKeys = append(actualKeys, string(key))
			return bytes.Equal(expected[string(key)], value)
		})
		expectedKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key < start || end != nil && key >= string(end) })
		require.True(t, slices.Equal(expectedKeys, actualKeys), "start=%q end=%q", start, end)
	}
}

func TestTreeMatchesMapAndKeepsEarlierVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var tree Tree
	var runs [][]Leaf
	model := map[string][]byte{}
	for round := range 45 {
		writes := map[string][]byte{}
		for range []int{3, 300, 6000}[round%3] {
			writes[drawKey(random)] = bytes.Repeat([]byte{byte(round)}, []int{0, 1, 11, 300}[random.IntN(4)])
		}
		if deletedPercent := map[int]int{20: 95, 35: 100}[round]; deletedPercent > 0 {
			clear(writes)
			for _, key := range slices.Sorted(maps.Keys(model)) {
				if random.IntN(100) < deletedPercent {
					writes[key] = nil
				}
			}
		}
		previousTree, previousModel := tree, maps.Clone(model)
		var changes []Change
		var expectedOldValues, oldValues []byte
		for _, key := range slices.Sorted(maps.Keys(writes)) {
			changes, expectedOldValues = append(changes, Change{[]byte(key), writes[key]}), append(expectedOldValues, model[key]...)
			if model[key] = writes[key]; len(writes[key]) == 0 {
				delete(model, key)
			}
		}
		tree = tree.Apply(changes, func(value []byte) { oldValues = append(oldValues, value...) })
		require.True(t, bytes.Equal(expectedOldValues, oldValues))
		requireEqualContent(t, random, model, tree)
		requireEqualContent(t, random, previousModel, previousTree)
		var builder Builder
		for _, change := range changes {
			builder.Add(change.Key, change.Value)
		}
		runs = append(runs, builder.Finish())
		middle := []byte(drawKey(random))
		MergeRuns(runs, nil, middle, builder.Add)
		MergeRuns(runs, middle, nil, builder.Add)
		requireEqualContent(t, random, model, NewTree(builder.Finish()))
		require.Equal(t, len(model) == 0, tree.GetByteCount() == 0)
	}
}

func TestTreeFromBuiltLeavesStopsScanOnRequest(t *testing.T) {
	var builder Builder
	model := map[string][]byte{}
	for index := range 50_000 {
		key := fmt.Sprintf("a%06d", index)
		model[key] = bytes.Repeat([]byte{byte(index)}, 100)
		builder.Add([]byte(key), model[key])
	}
	tree := NewTree(builder.Finish())
	require.Empty(t, builder.Finish())
	requireEqualContent(t, rand.New(rand.NewPCG(1, 2)), model, tree)
	visitCount := 0
	tree.Scan([]byte("a025"), nil, func(_, _ []byte) bool {
		visitCount++
		return visitCount < 1000
	})
	require.Equal(t, 1000, visitCount)
}
