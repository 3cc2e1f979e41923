package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostsShareTwoNearSources(t *testing.T) {
	hostCounts := map[int]int{}
	for draw := range 7 {
		h := &Host{reads: readState{firstSpareSource: draw}}
		hostCounts[h.selectNearSource(1<<2|1<<3)]++
	}
	require.Equal(t, map[int]int{2: 4, 3: 3}, hostCounts)
}
