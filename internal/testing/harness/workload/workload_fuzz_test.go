package workload

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseWorkload(fuzz *testing.F) {
	for _, path := range []string{smokePath, consortiumPath, "../../../../workloads/rivenmoor-faults.json"} {
		content, err := os.ReadFile(path)
		require.NoError(fuzz, err)
		fuzz.Add(content)
	}
	fuzz.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := Parse(content); err == nil {
			require.NotEmpty(t, parsed.Phases)
		}
	})
}
