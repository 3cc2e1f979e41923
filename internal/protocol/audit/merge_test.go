package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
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

// Each of seven equal reads misses two other members. Each member records a second round of the first that it gets.
func TestReadsWithRequestIDsAreCountedExactly(t *testing.T) {
	const memberCount, quorumSize, faultCount = 7, 5, 2
	var merger audit.ReadMerger
	for member := range memberCount {
		var buffer audit.ReadBuffer
		for step := range quorumSize + 1 {
			read := (member + step%quorumSize) % memberCount
			origin := audit.ReadOrigin{
				TimeMs: int64(step), Reader: "app", Request: audit.RequestID{1, byte(read / 2)}, Index: uint16(read % 2),
			}
			buffer.AppendQuery(&origin, wire.NewGetQuery("org1/default/key", 0), nil)
		}
		var encoder audit.ReadEncoder
		for _, read := range buffer.IterateReads {
			encoder.Append(read)
		}
		addRecord := func(read *audit.Read) { merger.AddRecord(uint8(member), read) }
		require.NoError(t, audit.DecodeReads(encoder.Output, addRecord))
		require.Error(t, audit.DecodeReads(encoder.Output[:len(encoder.Output)-1], func(*audit.Read) {}))
	}
	merger.EndGeneration()
	reads := merger.EndGeneration()
	require.Len(t, reads, memberCount)
	for _, read := range reads {
		require.Len(t, read.Members, quorumSize)
		require.EqualValues(t, 1, read.GetCount(faultCount))
	}
}
