package keyindex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const benchmarkKeyCount = 2_000_000

func buildBenchmarkChanges(count int, getIndex func(number int) int) []Change {
	const padding = "................................................"
	changes := make([]Change, count)
	for number := range changes {
		index := getIndex(number)
		hash := uint64(index) * 0x9e3779b97f4a7c15
		changes[number] = Change{fmt.Appendf(nil, "dkorg%d/namespace1/%016x%s", index%7, hash, padding[:hash>>8%49]), []byte("a reference")}
	}
	return changes
}

func sortChanges(changes []Change) []Change {
	slices.SortFunc(changes, func(first, second Change) int { return bytes.Compare(first.Key, second.Key) })
	return slices.CompactFunc(changes, func(first, second Change) bool { return bytes.Equal(first.Key, second.Key) })
}

func BenchmarkTree(b *testing.B) {
	drawIndex := func(int) int { return rand.IntN(benchmarkKeyCount) }
	tree := Tree{}.Apply(sortChanges(buildBenchmarkChanges(benchmarkKeyCount, func(number int) int { return number })), nil)
	b.Run("get", func(b *testing.B) {
		changes := buildBenchmarkChanges(1<<20, drawIndex)
		for number := 0; b.Loop(); number++ {
			if tree.Get(changes[number%len(changes)].Key) == nil {
				b.Fatal("a key is missing")
			}
		}
	})
	b.Run("apply", func(b *testing.B) {
		var batches [16][]Change
		for index := range batches {
			batches[index] = sortChanges(buildBenchmarkChanges(20_000, drawIndex))
		}
		for number := 0; b.Loop(); number++ {
			tree = tree.Apply(batches[number%len(batches)], func([]byte) {})
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batches[0])), "ns/change")
	})
}
