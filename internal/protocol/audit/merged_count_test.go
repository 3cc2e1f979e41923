package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// Each of seven repetitions of a read misses two other members, so every member counts five.
func TestMergedCountIncludesReadsOfDifferentQuorums(t *testing.T) {
	const memberCount, quorumSize, faultCount = 7, 5, 2
	var merger ReadMerger
	for member := range uint8(memberCount) {
		merger.AddRecord(member, &Read{Kind: KindGet, Target: []byte("org1/default/key"), RepeatCount: quorumSize})
	}
	merger.EndGeneration()
	reads := merger.EndGeneration()
	require.Len(t, reads, 1)
	knownbugtest.ExpectFailure(t, `expected: int\(7\) actual : uint64\(0x5\)`, func(t require.TestingT) {
		require.EqualValues(t, memberCount, reads[0].GetCount(faultCount))
	})
}
