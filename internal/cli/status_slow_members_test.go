package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestStatusNamesMembersThatDelayTheQuorum(t *testing.T) {
	status := client.ClusterStatus{QuorumSize: 5, Primary: "org1"}
	for index := range 7 {
		member := client.MemberStatus{Company: fmt.Sprint("org", index+1), Standing: client.StandingVoter}
		member.IsReachable, member.IsServing, member.DiskLatency = true, true, 99*time.Millisecond
		status.Members = append(status.Members, member)
	}
	require.Empty(t, formatSlowMembers(status))

	status.Members[1].LinkDelay, status.Members[6].IsReachable = 20*time.Millisecond, false
	require.Equal(t, "\norg2: SLOW: its network or processor adds 20ms, and a sync or an execution takes 99ms. "+
		"The quorum does not need it", formatSlowMembers(status))

	status.Members[0].DiskLatency = time.Second
	lines := strings.Split(formatSlowMembers(status), "\n")[1:]
	require.Len(t, lines, 2)
	require.Regexp(t, `^org1: .* takes 1s\. It is the primary`, lines[0])
	require.Regexp(t, `^org2: .* It delays the quorum: 4 other voters are healthy and fast, expected 5$`, lines[1])
}
