package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
)

// minSlowDelay is a third of a write's deadline. HeptadMemberSlow in deploy/alerts.yml has the same threshold.
const minSlowDelay = 100 * time.Millisecond

// formatSlowMembers names each healthy voter that is slow, and whether writes wait for it. It starts each line with a
// line break.
func formatSlowMembers(status client.ClusterStatus) string {
	var slowMembers []client.MemberStatus
	fastCount := 0
	for _, member := range status.Members {
		switch {
		case member.Standing != client.StandingVoter || member.CheckHealthy() != nil:
		case member.LinkDelay+member.DiskLatency >= minSlowDelay:
			slowMembers = append(slowMembers, member)
		default:
			fastCount++
		}
	}
	var text strings.Builder
	for _, member := range slowMembers {
		effect := "The quorum does not need it"
		if member.Company == status.Primary {
			effect = "It is the primary, so every write waits for it"
		} else if fastCount < status.QuorumSize {
			effect = fmt.Sprintf("It delays the quorum: %d other voters are healthy and fast, expected %d",
				fastCount, status.QuorumSize)
		}
		fmt.Fprintf(&text, "\n%s: SLOW: its network or processor adds %s, and a sync or an execution takes %s. %s",
			member.Company, member.LinkDelay.Round(time.Millisecond), member.DiskLatency.Round(time.Millisecond), effect)
	}
	return text.String()
}
