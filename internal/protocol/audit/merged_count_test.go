package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of seven equal reads misses two other members, so every member records five.
func TestMergedCountIncludesReadsOfDifferentQuorums(t *testing.T) {
	const memberCount, quorumSize, faultCount = 7, 5, 2
	var merger ReadMerger
	for read := range uint8(memberCount) {
		record := &Read{Kind: KindGet, Target: []byte("org1/default/key"), ID: uint64(read) + 1}
		for offset := range uint8(quorumSize) {
			merger.AddRecord((read+offset)%memberCount, record)
		}
	}
	merger.EndGeneration()
	var readCount uint64
	for _, merged := range merger.EndGeneration() {
		require.Len(t, merged.Members, quorumSize)
		readCount += merged.GetCount(faultCount)
	}
	require.EqualValues(t, memberCount, readCount)
}
