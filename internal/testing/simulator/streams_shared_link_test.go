//go:build streams

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// The link's queue delays each response beyond the next request.
func TestO9LateResponseEndsFurtherFetches(t *testing.T) {
	t.Parallel()
	s, receivedBytes := putThroughSlowBackup(t, 400<<10, 250*time.Millisecond)
	require.Zero(t, s.GetStatus(1).View)
	require.Less(t, receivedBytes, sharedLinkValueBytes*5/2)
}

// Two copies need over 10 s, so the backup asks for a third.
func TestO9LateResponseAtMinimumRateReplacesNoPrimary(t *testing.T) {
	t.Parallel()
	s, _ := putThroughSlowBackup(t, 130<<10, 250*time.Millisecond)
	knownbugtest.ExpectFailure(t, `^Should be zero, but was [12]$`, func(t require.TestingT) {
		require.Zero(t, s.GetStatus(1).View)
	})
}
