package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

func TestVersionMismatchGetsUpgradeHint(t *testing.T) {
	memberError := "org1: " + transport.ErrWrongProtocol.Error()
	noQuorumError := fmt.Errorf("%w (%s)", client.ErrNoQuorum, memberError)
	status, hint := classifyError(noQuorumError, newRootCommand())
	require.Equal(t, exitNoQuorum, status)
	require.Contains(t, hint, versionMismatchHint)

	_, hint = classifyError(fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, noQuorumError), newRootCommand())
	require.Contains(t, hint, "The write may have executed")

	_, hint = classifyError(client.ErrNoQuorum, newRootCommand())
	require.NotContains(t, hint, versionMismatchHint)
}

func TestStatusWithVersionMismatchGetsUpgradeHint(t *testing.T) {
	members := []client.MemberStatus{{Error: "connection refused"}}
	require.Contains(t, selectNoQuorumHint(members), "Start the replicas")
	members = append(members, client.MemberStatus{Error: "TLS handshake: " + transport.ErrWrongProtocol.Error()})
	require.Equal(t, versionMismatchHint, selectNoQuorumHint(members))
}
