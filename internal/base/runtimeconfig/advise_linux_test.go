package runtimeconfig

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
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
