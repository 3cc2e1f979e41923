package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientsPreferEachGatewayOfTheirSiteInTurn(t *testing.T) {
	for gatewayCount, expected := range map[int][2][]int{
		1: {{0, 0, 0}, {0, 0, 0}}, 2: {{0, 0, 0}, {1, 1, 1}}, 3: {{0, 2, 0}, {1, 1, 1}}, 4: {{0, 2, 0}, {1, 3, 1}},
	} {
		for clientIndex := range 3 {
			require.Equal(t, expected[0][clientIndex], selectGateway(clientIndex, 0.4, gatewayCount, false))
			require.Equal(t, expected[1][clientIndex], selectGateway(clientIndex, 0.4, gatewayCount, true))
			require.Zero(t, selectGateway(clientIndex, 0.1, gatewayCount, false))
		}
	}
}
