package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR7IdleConnectionIsToldOfNewMemberListOnce(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	f.credentials.PeerSigning = f.credentials.Channel
	f.node.serving.MemberListSteps = []*wire.MemberListStep{{}}
	f.advanceTime(TickInterval)
	f.advanceTime(TickInterval)
	require.Len(t, client.receiveReply().GetMemberListUpdate().GetSteps(), 1)
	require.Empty(t, client.messages)
}
