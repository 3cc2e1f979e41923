package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/knownbugtest"
)

// A token that pollRevocations skips stays in its file after a revocation, until a request fails with it.
func TestIdleTokenWithLongLineageIsPolled(t *testing.T) {
	fileToken := &token{}
	workloads := &workloadSet{byName: map[string]*workload{"billing": {fileToken: fileToken}}}
	for index := range maxPolledFingerprintCount {
		fileToken.addToLineage([][]byte{buildFingerprint(index)})
	}
	require.Len(t, workloads.listPolledTokens(), 1)

	fileToken.addToLineage([][]byte{buildFingerprint(maxPolledFingerprintCount)})
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Len(t, workloads.listPolledTokens(), 1) })
}
