//go:build !race

package runtimeconfig

import (
	"os"
	"regexp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReserveHugePagesMarksTheRange(t *testing.T) {
	isAdvised := func() bool {
		mappings, err := os.ReadFile("/proc/self/smaps")
		require.NoError(t, err)
		return regexp.MustCompile(`VmFlags:.* hg`).Match(mappings)
	}
	_, err := os.Stat("/sys/kernel/mm/transparent_hugepage")
	reserveHugePages(64 << 20)
	require.Equal(t, err == nil, isAdvised())
}

func TestReserveHugePagesTouchesNoPageAfterEarlierGarbage(t *testing.T) {
	const reservedBytes = 1 << 30
	getPeakBytes := func() int64 {
		var usage unix.Rusage
		require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return usage.Maxrss << 10
	}
	allocateHugePages(reservedBytes / 8)[0] = 1
	runtime.GC()
	initialBytes := getPeakBytes()
	reserveHugePages(reservedBytes)
	require.Less(t, getPeakBytes()-initialBytes, int64(reservedBytes/2))
}
