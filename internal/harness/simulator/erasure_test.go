package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleClusterTruncatesWAL(t *testing.T) {
	options := DefaultOptions(4)
	options.CheckpointIntervalBlocks, options.Limits.SegmentBytes = 1<<30, 1<<30
	s := New(options)
	requireSavedPut(t, s, 0)
	disk := s.companies[0].machine.disk
	lastIndex := disk.records[len(disk.records)-1].Index
	require.NoError(t, s.RunUntil(5*time.Minute, func() bool { return disk.records[0].Index > lastIndex }))
}
