package workload

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const smokePath = "../../../../workloads/smoke.json"

func TestEveryShippedWorkloadParses(t *testing.T) {
	paths, err := filepath.Glob("../../../../workloads/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestParseSetsDefaultsAndTargets(t *testing.T) {
	parsed, err := Parse([]byte(`{"name": "a", "replica_count": 4, "session_count": 5, "key_count": 9,
		"key_length": {"min": 32, "max": 32}, "value_sizes": [{"bytes": 8, "weight": 1}], "rotation_interval": "1m",
		"phases": [{"name": "p", "duration": "2s", "rate": 10, "mix": {"get": 1}, "read_keys": {"distribution": "latest"}}],
		"faults": [{"at": "0s", "action": "kill", "target": 0}, {"at": "1s", "action": "pause", "target": [1, 3]}]}`))
	require.NoError(t, err)
	require.Equal(t, 5, *parsed.HostCount)
	require.Equal(t, 70, *parsed.NamespaceCount)
	require.Equal(t, 2*time.Second, parsed.GetDuration())
	require.Equal(t, &Target{Indexes: []int{0}}, parsed.Faults[0].Target)
	require.Equal(t, &Target{Indexes: []int{1, 3}}, parsed.Faults[1].Target)

	require.NoError(t, parsed.ScaleRates(0.5))
	require.Equal(t, []float64{5, 5}, []float64{parsed.Phases[0].Rate, *parsed.Phases[0].EndRate})
	for _, scale := range []float64{0, -1, math.NaN(), math.Inf(1)} {
		require.Error(t, parsed.ScaleRates(scale))
	}
}

func TestParseRejectsInvalidWorkloads(t *testing.T) {
	content, err := os.ReadFile(smokePath)
	require.NoError(t, err)
	for _, testCase := range []struct{ original, replacement, expectedError string }{
		{`"seed"`, `"sead"`, `"sead" is unknown`},
		{`"seed"`, `"Seed"`, `"Seed" is unknown`},
		{`"seed": 1`, `"seed": 1, "seed": 2`, "repeated"},
		{`"seed": 1`, `"seed": null`, "null"},
		{`"get": 20`, `"scan": 20`, `"phases[0].mix.scan"`},
		{`"get": 20`, `"get": -1`, "weight"},
		{`"host_count": 8`, `"host_count": 0`, "host_count"},
		{`"host_count": 8`, `"host_count": 201`, "host_count"},
		{`"replica_count": 7`, `"replica_count": 3`, "replica_count"},
		{`"max": 80`, `"max": 31`, "key_length.max"},
		{`"bytes": 64`, `"bytes": 7`, "value_sizes[0].bytes"},
		{`"15s"`, `"15"`, "unit"},
		{`"15s"`, `{}`, "duration"},
		{`"rate": 2000`, `"rate": 0`, "operation count"},
		{`"zipf"`, `"pareto"`, "pareto"},
		{`"zipf"`, `"uniform"`, "theta"},
		{`"zipf", "theta": 0.99`, `"hotspot", "hot_key_count": 3`, "hot_fraction"},
		{`"kill"`, `"crash"`, "crash"},
		{`"kill"`, `"byzantine"`, "mode"},
		{`"kill"`, `"kill", "mode": "slow"`, "no mode"},
		{`"kill"`, `"revoke"`, "no duration"},
		{`"revoke"`, `"rotate_all"`, "no target"},
		{`, "target": "backup"`, ``, "requires a target"},
		{`"primary"`, `"leader"`, "leader"},
		{`"primary"`, `7`, "index 7"},
		{`"primary"`, `[1, 1]`, "index 1"},
		{`"primary"`, `[]`, "target"},
		{`"11s"`, `"15s"`, "at must"},
		{`"at": "11s", `, ``, "at must"},
		{"]\n}", "]\n} {}", "after top-level value"},
	} {
		require.Contains(t, string(content), testCase.original)
		_, err := Parse([]byte(strings.Replace(string(content), testCase.original, testCase.replacement, 1)))
		require.ErrorIs(t, err, ErrInvalidWorkload, testCase.replacement)
		require.ErrorContains(t, err, testCase.expectedError)
	}
}

func TestRandomFaultsFollowTheSeedAndDoNotOverlap(t *testing.T) {
	definition, err := Load("../../../../workloads/soak.json")
	require.NoError(t, err)
	original := slices.Clone(definition.Faults)
	require.InDelta(t, 54, len(original), 8)
	var end time.Duration
	for _, fault := range original {
		require.GreaterOrEqual(t, fault.At.Duration-end, 45*time.Second)
		end = fault.At.Duration + cmp.Or(fault.Duration, &Duration{}).Duration
	}
	require.Less(t, end, definition.GetDuration())
	definition.SetSeed(2)
	require.NotEqual(t, original, definition.Faults)
	definition.SetSeed(1)
	require.Equal(t, original, definition.Faults)
}
