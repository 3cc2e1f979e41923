package runtimeconfig

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSetTimeSliceKeepsOtherAttributes(t *testing.T) {
	expected, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	if expected.Runtime != 0 && expected.Policy == unix.SCHED_NORMAL { // An older kernel reports none.
		expected.Runtime = uint64(300 * time.Microsecond)
	}
	setTimeSlice(300 * time.Microsecond)
	actual, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
