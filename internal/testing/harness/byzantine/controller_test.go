package byzantine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestUnknownModeLeavesTheCurrentOneOn(t *testing.T) {
	var controller Controller
	_, err := controller.SetMode(workload.Silent)
	require.NoError(t, err)
	controller.current.Load().countEffects("dropped_messages", 3)
	_, err = controller.SetMode("absent")
	require.ErrorContains(t, err, `mode is "absent"`)
	outcome, err := controller.SetMode("")
	require.NoError(t, err)
	require.Equal(t, Outcome{EffectCount: 3, Details: map[string]int{"dropped_messages": 3}}, outcome)
	require.Nil(t, controller.current.Load())
}

func TestEveryClientModeHasABehavior(t *testing.T) {
	for _, mode := range workload.ByzantineClientModes {
		require.Contains(t, clientBehaviors, mode)
	}
}
