package monitor

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSplitCoresLeavesOneForGenerator(t *testing.T) {
	replicaCores, generatorCores, err := splitCores([]int{0, 1, 4, 5, 9}, 2, 2)
	require.NoError(t, err)
	require.Equal(t, [][]int{{0, 1}, {4, 5}}, replicaCores)
	require.Equal(t, []int{9}, generatorCores)
	_, _, err = splitCores([]int{0, 1, 4, 5}, 2, 2)
	require.ErrorContains(t, err, "4 cores are available")
}

func TestMeasureUsageSeparatesRunningAndStoppedReplicas(t *testing.T) {
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func() {
		for !isDone.Load() {
			os.Getppid()
		}
	}()
	parentPID := os.Getppid()
	measurement := MeasureUsage(t.Context(), time.Now(), 1200*time.Millisecond, func() []int { return []int{parentPID, 0} })
	require.Len(t, measurement.Seconds, 2)
	require.Positive(t, measurement.Total.Generator.CPUCores)
	require.Positive(t, measurement.Total.Replicas[0].RSSBytes)
	require.Zero(t, measurement.Total.Replicas[1])
}
