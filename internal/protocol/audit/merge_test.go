package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
)

func TestFaultyMembersChangeNoMergedCountOrTime(t *testing.T) {
	var merger audit.ReadMerger
	merger.AddRecord(0, &audit.Read{Kind: audit.KindGet, TimeMs: 1000})
	for member, count := range []uint64{1 << 60, 1, 9, 9, 9, 9, 9} {
		merger.AddRecord(uint8(member), &audit.Read{Kind: audit.KindGet, TimeMs: 5000, RepeatCount: count})
		for range 2 {
			merger.AddRecord(uint8(member), &audit.Read{Kind: audit.KindGet, TimeMs: 4000})
		}
	}
	require.Empty(t, merger.EndGeneration())
	var actual [][3]int
	for _, read := range merger.EndGeneration() {
		actual = append(actual, [3]int{int(read.TimeMs), len(read.Members), int(read.GetCount(2))})
	}
	require.Equal(t, [][3]int{{1000, 1, 1}, {4000, 7, 1}, {4000, 7, 1}, {5000, 7, 9}}, actual)
}
