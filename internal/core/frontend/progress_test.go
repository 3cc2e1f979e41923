package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyMessageThatArrivesSlowlyGetsPongs(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	for range 2 {
		for index := range 5 {
			client.connection.HandleProgress(f.newEffects())
			if f.now = f.now.Add(progressPongInterval / 2); index == 2 || index == 4 {
				require.True(t, client.receiveReply().GetPong())
			}
			require.Empty(t, client.messages)
		}
		client.requireValue()
	}
}
