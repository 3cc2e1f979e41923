package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const overloadSuitePath = "../../../../workloads/suites/overload.json"

func TestEveryShippedSuiteLoads(t *testing.T) {
	paths, err := filepath.Glob("../../../../workloads/suites/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		cases, err := LoadSuite(path, "", "")
		require.NoError(t, err)
		require.NotEmpty(t, cases, path)
	}
}

func TestPatchesMergeObjectsByNameAndArraysByIndex(t *testing.T) {
	cases, err := LoadSuite(overloadSuitePath, "hot-key", `{"seed": 18446744073709551615, "phases": [{}, {"rate": 7, "expect": null}]}`)
	require.NoError(t, err)
	parsed, err := Parse(cases[0].Content)
	require.NoError(t, err)
	require.Equal(t, "hot-key.1000-hosts", parsed.Name)
	require.Equal(t, ^uint64(0), parsed.Seed)
	require.Len(t, parsed.Phases, 4)
	surge := parsed.Phases[1]
	require.Equal(t, []any{"surge", 7.0, Hotspot, PhaseExpectations{}}, []any{surge.Name, surge.Rate, surge.ReadKeys.Name, surge.Expect})
	require.Equal(t, Zipf, parsed.Phases[2].ReadKeys.Name)
}

func TestLoadSuiteRejectsInvalidCases(t *testing.T) {
	for patch, expectedError := range map[string]string{
		`[]`:                   "decode a patch",
		`{"saturation": null}`: "min_saturation_share requires saturation",
		`{"saturation": {"outstanding_counts": [0]}}`:                                                      "outstanding_counts[0] is 0",
		`{"expect": {"max_revocation_ms": 1}}`:                                                             "max_revocation_ms requires",
		`{"expect": {"max_rewrite_seconds": 1}}`:                                                           "require rewrite_worker_count",
		`{"rewrite_worker_count": 1}`:                                                                      "saturation excludes",
		`{"faults": [{"at": "0s", "action": "kill", "target": 0, "client_count": 2}]}`:                     "takes no client_count",
		`{"faults": [{"at": "0s", "action": "flood", "target": 0, "mode": "lists", "workload_count": 2}]}`: "workload_count is 2",
	} {
		_, err := LoadSuite(overloadSuitePath, "hot-key", patch)
		require.ErrorContains(t, err, expectedError)
	}
	path := filepath.Join(t.TempDir(), "suite.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"base": {}, "cases": ["absent"]}`), 0o600))
	_, err := LoadSuite(path, "", "")
	require.ErrorContains(t, err, `patch "absent" is not defined`)
	_, err = LoadSuite(path, "other", "")
	require.ErrorContains(t, err, "matches none")
}
