package byzantine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestViewChangeMessagesAreMeasured(t *testing.T) {
	active := &replicaActivation{activation: newActivation(workload.Equivocate)}
	viewChange := &wire.PeerMessage{Body: &wire.PeerMessage_ViewChange{ViewChange: &wire.ViewChange{}}}
	newView := &wire.PeerMessage{Body: &wire.PeerMessage_NewView{NewView: &wire.NewView{View: 1}}}
	for _, message := range []*wire.PeerMessage{viewChange, newView, {}} {
		measureViewChange(active, message)
	}
	require.Equal(t, map[string]int{"view_change_bytes": viewChange.SizeVT(), "new_view_bytes": newView.SizeVT()}, active.getOutcome().Details)
}
