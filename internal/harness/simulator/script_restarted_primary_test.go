package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/node"
)

// Backups that have restarted too never saw the primary's connection close.
func TestV4RestartedPrimaryIsSuspectedWithoutTimeout(t *testing.T) {
	s := startCluster(t, 4)
	for member := range 4 {
		s.Kill(member)
	}
	for member := range 4 {
		s.Start(member)
	}
	// The shortest timeout is 100 ms. It is many seconds for distant replicas that hold a prepared block.
	require.NoError(t, s.RunFor(50*time.Millisecond))
	for member := range 4 {
		require.EqualValues(t, 1, s.GetStatus(member).View, "member=%d", member)
	}
	requireSavedPut(t, s, 0)
	require.False(t, slices.ContainsFunc(s.GetNotices(node.NoticePrimarySuspected), func(notice Notice) bool { return notice.Member != 0 }))
}
