package workload

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const consortiumPath = "../../../../workloads/consortium-local.json"

func TestInvalidFleetFieldsAreRejected(t *testing.T) {
	content, err := os.ReadFile(consortiumPath)
	require.NoError(t, err)
	for _, test := range []struct{ original, replacement, expectedError string }{
		{`"a-b": 31, `, ``, "round_trip_ms.a-b is required"},
		{`"a-b": 31`, `"a-b": 31, "b-a": 31`, "the length of network.round_trip_ms"},
		{`"a-b": 31`, `"a-b": 31, "a-b": 32`, "unknown or repeated"},
		{`"replicas": [6]`, `"replicas": [5]`, "replica 5 is repeated"},
		{`[40, 10,`, `[40,`, "expected 7 positive numbers"},
		{`"gateway_count": 2,`, ``, `"kill_gateway" requires gateway_count`},
		{`"move_duration": "40s", `, ``, "move_duration must be set"},
		{`"mode": "loss"`, `"mode": "jitter"`, `mode is "jitter"`},
		{`"read": 150, `, ``, "deadlines_ms.read"},
		{`"put": 3`, `"delete": 3`, "only get and put"},
		{`"new_client_fraction": 0.33`, `"new_client_fraction": 2`, "new_client_fraction"},
	} {
		_, err := Parse([]byte(strings.Replace(string(content), test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestVariantSelectsPhasesAndScales(t *testing.T) {
	content, err := os.ReadFile(consortiumPath)
	require.NoError(t, err)
	variant := Variant{FleetScale: 0.1, TimeScale: 0.5, Phases: []string{"steady", "site_loss"}, OmitsGateways: true}
	built, err := Source{content, variant}.BuildWorkload()
	require.NoError(t, err)
	require.Equal(t, 400, *built.HostCount)
	require.InDelta(t, 3300, built.Phases[1].Rate, 1e-6)
	require.Equal(t, 105*time.Second, built.GetDuration())
	require.Len(t, built.Faults, 2)
	require.Equal(t, 35*time.Second, built.Faults[1].At.Duration)
	require.Equal(t, 20*time.Second, built.Faults[1].MoveDuration.Duration)
	variant.Phases = []string{"absent"}
	_, err = Source{content, variant}.BuildWorkload()
	require.ErrorContains(t, err, `--phases has "absent"`)
}
