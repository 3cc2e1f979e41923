//go:build streams

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The slow member has the highest floor. When its answer arrives, that state has left the others' history.
func TestChangingKeyIsReadableBesideRepliesSlowerThanHistory(t *testing.T) {
	t.Parallel()
	require.NotNil(t, readChangingKeyBesideSlowReplies(t, 300*time.Millisecond, 10*time.Second).Result)
}
