package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// A stalled host's request reaches some members seconds after the others. The primary's proposal of a forwarded
// request then waits at the backup behind blocks whose bodies it has to fetch.
func TestV5RequestsThatReachRandomMembersCauseNoSuspicion(t *testing.T) {
	t.Parallel()
	s, writer := startClusterOnSites(t, 0)
	// Fetched blocks are bulk data, which a busy link delays more than statuses.
	s.AddFilter(func(packet Packet) bool {
		isDelayed := isMessageKind(packet, "block_response")
		if isDelayed {
			s.scheduleAfter(40*time.Millisecond, func() { s.Inject(packet) })
		}
		return !isDelayed
	})
	writer.isWithheld = func(member int) bool { return member != int(s.valueCount%7) && s.random.drawBool(0.5) }
	latencies := writer.measureLatencies(t, 3*time.Second)
	t.Logf("median=%s longest=%s", latencies[len(latencies)/2], slices.Max(latencies))
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}
