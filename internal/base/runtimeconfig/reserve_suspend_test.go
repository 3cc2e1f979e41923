package runtimeconfig

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

var garbage []byte

func TestSuspendedCollectionsResume(t *testing.T) {
	t.Setenv("GOGC", "")
	countCollections := func() uint64 {
		initialCount := readMetric("/gc/cycles/total:gc-cycles")
		for range 256 {
			garbage = make([]byte, 1<<20)
		}
		return readMetric("/gc/cycles/total:gc-cycles") - initialCount
	}
	runtime.GC()
	resume := SuspendCollections()
	suspendedCount := countCollections()
	resume()
	require.Zero(t, suspendedCount)
	require.Positive(t, countCollections())
}
